"""Rare inputs of queries. Each expected result is that of PostgreSQL 15."""

import asyncio
import time
from collections import Counter
from contextlib import suppress

import asyncpg
import psycopg
import pytest
from conftest import ROLE_PASSWORD, fetch_rows, fetch_value


def test_join_with_grouped_long_texts_does_not_run_out_of_memory(start_cluster):
    connection = start_cluster(6, memory_mib=256).connect()
    connection.execute("CREATE TABLE products (id int PRIMARY KEY, code text, description text)")
    connection.execute("CREATE TABLE sales (sale_id int PRIMARY KEY, code text, quantity int)")
    for start in range(0, 100_000, 5000):
        connection.execute(f"""INSERT INTO products SELECT n, 'p' || n, repeat(md5(n::text), 32)
                               FROM generate_series({start}, {start + 4999}) n""")
    for start in range(0, 1_000_000, 250_000):
        connection.execute(f"""INSERT INTO sales SELECT n, 'p' || n % 100000, 3
                               FROM generate_series({start}, {start + 249_999}) n""")
    connection.execute("CALL rumordb.wait_until_visible()")
    query = """SELECT sum(length(left(description, quantity))) FROM sales
               JOIN (SELECT code, max(description) AS description FROM products GROUP BY 1) grouped USING (code)"""
    assert fetch_value(connection, query) == 3_000_000


def test_startup_parameter_overrides_options(start_cluster, monkeypatch):
    cluster = start_cluster(1)
    monkeypatch.setenv("PGTZ", "Asia/Tokyo")
    connection = cluster.connect(options="-c timezone=Europe/Helsinki")
    assert fetch_value(connection, "SHOW TimeZone") == "Asia/Tokyo"


def test_group_key_keeps_sign_of_zero(start_cluster):
    query = "SELECT y::text FROM (VALUES ('-0'::float8), ('-0')) readings (y) GROUP BY y"
    assert fetch_value(start_cluster(1).connect(), query) == "-0"


def test_comparison_does_not_round_long_numeric(start_cluster):
    connection = start_cluster(1).connect()
    assert fetch_value(connection, f"SELECT 0.1 = 0.1{'0' * 48}1") is False


@pytest.mark.parametrize(
    "element",
    [
        pytest.param("n", id="control"),
        pytest.param("(SELECT max(n) FROM t b WHERE b.id = a.id)", id="subquery"),
    ],
)
def test_correlated_subquery_in_a_list_is_not_a_constant(start_cluster, element):
    """The only constant of an IN list is compared with a REAL as DOUBLE PRECISION, as in PostgreSQL."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE t (id int PRIMARY KEY, r real, n numeric(10, 2))",
        "INSERT INTO t VALUES (1, 0.1, 5)",
    )
    assert fetch_rows(cluster.connect(), f"SELECT id FROM t a WHERE r IN (0.1, {element})") == []


def run_with_text_parameters(connection, query, values, type_oids=None):
    """Return the first row of `query` as texts, or its SQLSTATE. Without `type_oids` no type is declared."""
    result = connection.pgconn.exec_params(
        query.encode(), [value.encode() for value in values], type_oids
    )
    if sqlstate := result.error_field(psycopg.pq.DiagnosticField.SQLSTATE):
        return sqlstate.decode()
    return [result.get_value(0, index).decode() for index in range(result.nfields)]


@pytest.mark.parametrize(
    ("query", "value", "expected"),
    [
        pytest.param("SELECT substring('abc', $1, $1)", "1", "0A000", id="substring"),
        pytest.param(
            "SELECT (price * $1)::int FROM sales GROUP BY price * $1", "2", ["5"], id="group_key"
        ),
        pytest.param(
            "SELECT $1::date, $1 - $1, count(*) FROM sales WHERE sold_at <= $1",
            "2026-01-01 12:00",
            ["2026-01-01", "0", "0"],
            id="first_use",
        ),
        pytest.param("SELECT round($1, 1)::text", "1.25", ["1.3"], id="round"),
    ],
)
def test_undeclared_parameter_has_the_type_of_postgresql(start_cluster, query, value, expected):
    connection = start_cluster(1).connect()
    connection.execute("CREATE TABLE sales (price numeric(10, 2), sold_at timestamp)")
    connection.execute("INSERT INTO sales VALUES (2.5, '2026-01-01 10:00')")
    assert run_with_text_parameters(connection, query, [value]) == expected


@pytest.mark.parametrize(
    ("condition", "type_oid", "expected"),
    [
        pytest.param("code = ANY ($1)", 1014, ["500"], id="bpchar"),
        pytest.param("id > ALL ($1)", 1007, "54001", id="comparison"),
    ],
)
def test_long_array_parameter_stays_within_memory_limit(
    start_cluster, condition, type_oid, expected
):
    cluster = start_cluster(1, memory_mib=256)
    connection = cluster.connect()
    connection.execute("CREATE TABLE items (id int PRIMARY KEY, code char(8))")
    connection.execute("INSERT INTO items SELECT n, n FROM generate_series(0, 999) n")
    array = "{" + ",".join(f'"{number} "' for number in range(500, 600_000)) + "}"
    query = f"SELECT count(*) FROM items WHERE {condition}"
    assert run_with_text_parameters(connection, query, [array], [type_oid]) == expected
    assert cluster.peak_memory_mib <= 256


def run_in_asyncpg_transaction(cluster, run_statements):
    async def run_transaction():
        connection = await asyncpg.connect(cluster.nodes[0]["dsn"])
        try:
            async with connection.transaction():
                return await run_statements(connection)
        finally:
            await connection.close()

    return asyncio.run(run_transaction())


def test_portal_applies_set_config_only_at_its_execute(start_cluster):
    async def read_zones(connection):
        cursor = await connection.cursor("SELECT set_config('TimeZone', 'Asia/Tokyo', false)")
        zone_before = await connection.fetchval("SHOW TimeZone")
        await cursor.fetch(1)
        return zone_before, await connection.fetchval("SHOW TimeZone")

    assert run_in_asyncpg_transaction(start_cluster(1), read_zones) == ("UTC", "Asia/Tokyo")


def test_fetch_from_a_portal_is_refused_by_name(start_cluster):
    async def fetch_from_portal(connection):
        cursor = await connection.cursor("SELECT 1")
        await connection.execute(f'FETCH 1 FROM "{cursor._portal_name}"')

    with pytest.raises(asyncpg.FeatureNotSupportedError, match="FETCH from a portal"):
        run_in_asyncpg_transaction(start_cluster(1), fetch_from_portal)


def test_invoker_view_inside_another_view_needs_the_privileges_of_the_reader(start_cluster):
    cluster = start_cluster(1)
    cluster.run_statements(
        f"CREATE USER analyst PASSWORD '{ROLE_PASSWORD}'",
        "CREATE TABLE salaries (id int PRIMARY KEY, amount int)",
        "INSERT INTO salaries VALUES (1, 100)",
        "CREATE VIEW invoker_view WITH (security_invoker = true) AS SELECT * FROM salaries",
        "CREATE VIEW outer_view AS SELECT * FROM invoker_view",
        "GRANT SELECT ON outer_view TO analyst",
    )
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        cluster.connect(role="analyst").execute("SELECT * FROM outer_view")
    cluster.run_statements("GRANT SELECT ON salaries TO analyst")
    assert fetch_rows(cluster.connect(role="analyst"), "SELECT * FROM outer_view") == [(1, 100)]


@pytest.mark.parametrize("weight", ["0", pytest.param("random()", id="volatile")])
def test_cursor_continues_after_node_loss_beyond_the_memory_of_its_sent_rows(start_cluster, weight):
    """The hashes of 1.1 million sent rows exceed an eighth of the query memory. Each row exists twice."""
    cluster = start_cluster(3, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY)",
        *(
            f"INSERT INTO sales SELECT generate_series({start}, {start + 249_999})"
            for start in range(0, 2_000_000, 250_000)
        ),
    )
    connection = cluster.connect()
    connection.execute(
        f"BEGIN; DECLARE export CURSOR FOR SELECT id / 2, md5((id / 2)::text), {weight} FROM sales"
    )
    counts = Counter()

    def fetch_next_rows():
        ids = [row[0] for row in fetch_rows(connection, "FETCH 100000 FROM export")]
        counts.update(ids)
        return ids

    for _ in range(12):
        fetch_next_rows()
    cluster.restart_nodes(1)
    cluster.restart_nodes(2)
    while fetch_next_rows():
        pass
    assert (len(counts), set(counts.values())) == (1_000_000, {2})


@pytest.mark.parametrize(
    "columns",
    [
        pytest.param("repeat(md5(item_id::text), 4), sum(weight)", id="float_sum"),
        pytest.param("string_agg(md5(id::text), '')", id="string_agg"),
        pytest.param("repeat(md5(item_id::text), 150), min(random())", id="over_1_gib"),
    ],
)
def test_nondeterministic_groups_continue_after_node_loss(start_cluster, columns):
    cluster = start_cluster(3)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, item_id int, weight float8)",
        *(
            f"""INSERT INTO sales SELECT n, n % 300000, 1.0 / (n + 1)
                FROM generate_series({start}, {start + 299_999}) n"""
            for start in range(0, 1_200_000, 300_000)
        ),
    )
    connection = cluster.connect()
    connection.execute(
        f"BEGIN; DECLARE totals CURSOR FOR SELECT item_id, {columns} FROM sales GROUP BY 1"
    )
    item_ids = [row[0] for row in fetch_rows(connection, "FETCH 10000 FROM totals")]
    cluster.restart_nodes(1)
    cluster.restart_nodes(2)
    while rows := fetch_rows(connection, "FETCH 10000 FROM totals"):
        item_ids += [row[0] for row in rows]
    assert sorted(item_ids) == list(range(300_000))


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        pytest.param("SELECT floor(1 / 3.0 / 2 * 6)", 1, id="quotient_of_a_quotient"),
        pytest.param(
            "CREATE TABLE rates (rate numeric); INSERT INTO rates VALUES (1 / 3.0) RETURNING rate = 1 / 3.0",
            True,
            id="stored_quotient",
        ),
        pytest.param(
            "CREATE TABLE rates (rate numeric); INSERT INTO rates VALUES (100000.00000000000000);"
            "SELECT rate / 3 = 33333.33333333333333 FROM rates",
            True,
            id="stored_trailing_zeros",
        ),
        pytest.param(f"SELECT 1 AS {'a' * 70} ORDER BY {'a' * 63}", 1, id="long_name"),
        pytest.param(
            "SELECT (n, row_number() OVER ()) IN (SELECT 1, 1) FROM generate_series(1, 1) n",
            True,
            id="window_before_in",
        ),
        pytest.param(
            "SELECT count(*) FROM pg_namespace * WHERE nspname = 'public'", 1, id="descendants"
        ),
    ],
)
def test_rare_statement_has_the_result_of_postgresql(start_cluster, statements, expected):
    cursor = start_cluster(1).connect().execute(statements)
    while cursor.nextset():
        pass
    assert cursor.fetchall() == [(expected,)]


def test_constant_that_no_row_evaluates_raises_its_error(start_cluster):
    with pytest.raises(psycopg.errors.DivisionByZero):
        start_cluster(1).connect().execute("SELECT 1 / 0 FROM generate_series(1, 2) n WHERE n > 2")


@pytest.mark.parametrize("retry_count", [0, 4], ids=["first_attempt", "retries"])
def test_mode_of_many_distinct_texts_spills(start_cluster, retry_count):
    """Without spilling, every attempt fails with 53200."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements("CREATE TABLE sales AS SELECT generate_series(1, 300000) AS id")
    query = "SELECT length(mode() WITHIN GROUP (ORDER BY repeat(md5(id::text), 30))) FROM sales"
    for _ in range(retry_count):
        with suppress(psycopg.errors.OutOfMemory):
            assert fetch_value(cluster.connect(), query) == 960
            return
    assert fetch_value(cluster.connect(), query) == 960


def load_large_notes(start_cluster, short_row_count):
    """Return a node of 256 MiB with 1,200 adjacent notes of 256 KiB, and `short_row_count` empty ones."""
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE notes (store int, id int, note text, PRIMARY KEY (store, id)) DISTRIBUTED BY (store)",
        f"INSERT INTO notes SELECT n, n, '' FROM generate_series(1, {short_row_count}) n",
        *(
            f"""INSERT INTO notes SELECT 0, n, repeat(md5(n::text), 8192)
                FROM generate_series({start}, {start + 9}) n"""
            for start in range(0, 1200, 10)
        ),
    )
    return cluster


def check_note_lengths(cluster, source):
    """Repeat the query while compaction merges the segments."""
    for _ in range(4):
        query = f"SELECT sum(length(note)) FROM {source}"
        assert fetch_value(cluster.connect(), query) == 1200 << 18
        time.sleep(1)
    assert cluster.peak_memory_mib <= 256


@pytest.mark.parametrize("short_row_count", [20_000, 300_000], ids=["large_mean", "small_mean"])
def test_aggregate_of_large_values_reads_all_of_them(start_cluster, short_row_count):
    check_note_lengths(load_large_notes(start_cluster, short_row_count), "notes")


def test_slices_of_large_values_pass_filters_and_joins(start_cluster):
    cluster = load_large_notes(start_cluster, 300_000)
    cluster.run_statements(
        "CREATE TABLE tags (id int, tag int)",
        "INSERT INTO tags SELECT id, tag FROM generate_series(0, 1199) id, generate_series(1, 2) tag",
    )
    connection = cluster.connect()
    connection.execute("CALL rumordb.wait_until_visible()")
    expected_values = {
        "SELECT sum(id) FROM notes WHERE length(note) > id + 261544 AND id >= 0": sum(range(600)),
        "SELECT sum(length(note) * tag) FROM notes JOIN tags USING (id)": 3600 << 18,
    }
    for query, expected_value in expected_values.items():
        assert fetch_value(connection, query) == expected_value, query
    assert cluster.peak_memory_mib <= 256


def test_distinct_aggregate_reads_adjacent_large_values(start_cluster):
    query = "SELECT count(DISTINCT length(note) + id) FROM notes WHERE id <= 1199 AND store = 0"
    assert fetch_value(load_large_notes(start_cluster, 300_000).connect(), query) == 1200


def test_window_reads_adjacent_large_values(start_cluster):
    query = "SELECT sum(size) FROM (SELECT max(length(note)) OVER (PARTITION BY id) AS size FROM notes) sizes"
    assert fetch_value(load_large_notes(start_cluster, 300_000).connect(), query) == 2399 << 18


def test_plain_scan_divides_a_batch_of_adjacent_large_values(start_cluster):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements("CREATE TABLE notes (id int PRIMARY KEY, note text)")
    with cluster.connect().cursor().copy("COPY notes FROM STDIN") as copy:
        for key in range(100_000):
            copy.write_row((key, f"{key:08}" * 32768 if key < 1200 else ""))
    check_note_lengths(cluster, "(SELECT note FROM notes LIMIT 999999) t")


def test_fused_scan_of_adjacent_large_values_stays_within_memory_limit(start_cluster):
    cluster = load_large_notes(start_cluster, 300_000)
    with suppress(psycopg.errors.OutOfMemory):
        assert fetch_value(cluster.connect(), "SELECT sum(length(note)) FROM notes") == 1200 << 18
    assert cluster.peak_memory_mib <= 256
