"""Statements and connections stay within the memory limit."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.connections import capture_error
from support.resources import assert_memory_is_within_limit, create_numbers, measure_busy_core_count

JOIN_STRATEGIES = ["auto", "shuffle", "broadcast", "semi_join"]
JOINS = [
    "SELECT price, sum(quantity) FROM sales JOIN items USING (item_id) GROUP BY 1",
    "SELECT name, count(*) FROM sales JOIN items USING (item_id) GROUP BY 1 ORDER BY 2, 1 LIMIT 5",
    "SELECT count(DISTINCT note) FROM sales JOIN items USING (item_id) WHERE price > 50",
]


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(
            "SELECT max(length(x)) FROM (SELECT string_agg(label, ',') AS x FROM numbers GROUP BY category) t",
            id="control",
        ),
        pytest.param(
            "SELECT max(length(x)) FROM (SELECT string_agg(label, ',') OVER (PARTITION BY category) AS x FROM numbers) t",
            id="string_agg",
        ),
        pytest.param(
            "SELECT max(length(x)) FROM (SELECT string_agg(label, ',') OVER (ORDER BY id) AS x FROM numbers) t",
            id="running_string_agg",
        ),
        pytest.param(
            "SELECT max(cardinality(x)) FROM (SELECT array_agg(id) OVER () AS x FROM numbers) t",
            id="array_agg",
        ),
        pytest.param(
            f"SELECT max(x) FROM (SELECT lag(label, 100000, '{'x' * 200_000}') OVER (ORDER BY id) AS x FROM numbers) t",
            id="lag_default",
        ),
        pytest.param(
            "SELECT max(x) FROM (SELECT count(*) OVER () AS x FROM generate_series(1, 300000000)) t",
            id="no_stored_table",
        ),
    ],
)
def test_window_function_stays_within_memory_limit(start_cluster, query):
    """A window function spills or fails with 53200."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 50_000)
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '20s'")
    capture_error(connection, query)
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(
            ["INSERT INTO products SELECT g, 0, '' FROM generate_series(1, 300000) g"], id="control"
        ),
        pytest.param(
            [
                "INSERT INTO products SELECT g, 0, '' FROM generate_series(1, 300000) g ON CONFLICT DO NOTHING"
            ],
            id="do_nothing",
        ),
        pytest.param(
            [
                "INSERT INTO products SELECT g, 0, '' FROM generate_series(1, 300000) g ON CONFLICT (id) DO UPDATE SET stock = 0"
            ],
            id="do_update",
        ),
        pytest.param(
            [
                "BEGIN",
                "UPDATE products SET stock = stock + 1 WHERE stock > 0",
                "SELECT sum(stock) FROM products",
            ],
            id="read_after_update",
        ),
    ],
)
def test_read_of_written_keys_stays_within_memory_limit(start_cluster, statements):
    """A write whose stored rows do not fit in memory succeeds or fails with 53200."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE products (id int PRIMARY KEY, stock int, description text)",
        "INSERT INTO products SELECT g, 1, repeat('x', 2000) || g FROM generate_series(1, 300000) g",
    )
    connection = cluster.connect()
    for statement in statements:
        capture_error(connection, statement)
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize("client_count", [pytest.param(1, id="control"), 8])
def test_concurrent_multi_row_inserts_stay_within_memory_limit(start_cluster, client_count):
    """Eight INSERT statements of 2 MB each are delayed or fail with 53200."""
    cluster = start_cluster(node_count=1, memory_mib=512)
    create_numbers(cluster, 0)
    connections = [cluster.connect() for _ in range(client_count)]
    statements = [
        "INSERT INTO numbers VALUES "
        + ", ".join(f"({client_index * 100_000 + index}, 1, 'a')" for index in range(100_000))
        for client_index in range(client_count)
    ]
    with ThreadPoolExecutor(client_count) as executor:
        list(executor.map(capture_error, connections, statements))
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(["SELECT length(repeat('x', 2000000000))"], id="control"),
        pytest.param(
            [
                "SELECT length("
                + "encode(" * 22
                + "repeat('a', 1000)"
                + "::bytea, 'hex')" * 22
                + ")"
            ],
            id="encode",
        ),
        pytest.param(
            ["SELECT count(*) FROM regexp_matches(repeat('x', 20000000), '(.)', 'g')"],
            id="regexp_matches",
        ),
        pytest.param(
            [
                "WITH RECURSIVE r (i, a) AS (SELECT 1, ARRAY[1] UNION ALL SELECT i + 1, a || a FROM r WHERE i < 31) SELECT max(cardinality(a)) FROM r"
            ],
            id="array_cat",
        ),
        pytest.param(
            [
                f"CREATE TABLE pages (id int PRIMARY KEY, body text DEFAULT '{'x' * 100_000}')",
                "INSERT INTO pages (id) SELECT generate_series(1, 10000)",
            ],
            id="column_default",
        ),
    ],
)
def test_large_computed_value_stays_within_memory_limit(start_cluster, statements):
    """An oversized value fails with 53200 before it is allocated."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '20s'")
    for statement in statements:
        capture_error(connection, statement)
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize("statement_count", [pytest.param(100, id="control"), 2000])
def test_prepared_statements_stay_within_memory_limit(start_cluster, statement_count):
    """A client that never closes its prepared statements gets an error before its node exceeds the memory limit."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 10)
    connection = cluster.connect()
    query = f"SELECT count(*) FROM numbers WHERE category IN ({', '.join(map(str, range(1000)))}) AND id > "
    for index in range(statement_count):
        if connection.pgconn.prepare(
            f"statement{index}".encode(), f"{query}{index}".encode()
        ).error_message:
            break
    assert_memory_is_within_limit(cluster)


@pytest.mark.parametrize("cursor_count", [pytest.param(100, id="control"), 5000])
def test_cursors_without_stored_table_stay_within_memory_limit(start_cluster, cursor_count):
    """The limit on open cursors also applies to queries that read no stored table."""
    cluster = start_cluster(node_count=1, memory_mib=256)
    connection = cluster.connect()
    connection.execute("BEGIN")
    for index in range(cursor_count):
        if capture_error(
            connection,
            f"DECLARE cursor{index} CURSOR FOR SELECT md5(g::text) FROM generate_series(1, 1000000) g",
        ):
            break
    assert_memory_is_within_limit(cluster)


@pytest.mark.load_sensitive
@pytest.mark.parametrize("multiplier", [pytest.param(20, id="control"), 300])
def test_spilling_query_does_not_fail_writes(small_disk_cluster, multiplier):
    """A node that is short of disk space fails queries first, so spill files leave room for writes."""
    create_numbers(small_disk_cluster, 100_000)
    reader, writer = small_disk_cluster.connect(), small_disk_cluster.connect()
    reader.execute("SET statement_timeout = '60s'")
    query = f"SELECT count(*) FROM (SELECT DISTINCT md5(label || g) || md5(g || label) FROM numbers, generate_series(1, {multiplier}) g) t"
    errors = []
    with ThreadPoolExecutor(1) as executor:
        query_result = executor.submit(capture_error, reader, query)
        while not query_result.done():
            errors.append(
                capture_error(writer, "INSERT INTO numbers VALUES (%s, 0, '')", [-len(errors)])
            )
            time.sleep(0.005)
    assert [error.sqlstate for error in errors if error] == []


def test_memory_returns_after_joins_beside_writes(start_cluster):
    cluster = start_cluster(3, memory_mib=384)
    cluster.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY, price numeric(10, 2), name text)",
        "CREATE TABLE sales (id int PRIMARY KEY, item_id int, quantity int, note text)",
        "INSERT INTO items SELECT n, n % 100, md5(n::text) FROM generate_series(0, 29999) n",
        "INSERT INTO sales SELECT n, n % 30000, 1, md5(n::text) FROM generate_series(1, 200000) n",
    )
    workloads = [
        [
            f"SET rumordb.join_strategy = {JOIN_STRATEGIES[n % 4]}; {JOINS[n % 3]}"
            for n in range(400)
        ],
        [f"UPDATE items SET price = price + 1 WHERE item_id % 500 = {n}" for n in range(500)],
        [f"UPDATE sales SET quantity = quantity + 1 WHERE id % 10000 = {n}" for n in range(600)],
        [
            f"INSERT INTO sales SELECT -20 * {n} - n, n, 1 FROM generate_series(1, 20) n"
            for n in range(1000)
        ],
    ]
    with ThreadPoolExecutor(len(workloads)) as pool:
        runs = [
            pool.submit(cluster.run_statements, *statements, index=index % 3)
            for index, statements in enumerate(workloads)
        ]
        for run in runs:
            run.result()
    wait_until(
        lambda: max(cluster.get_memory_mib().values()) <= 95,
        description="each node has at most 95 MiB resident",
    )


def test_concurrent_multi_row_inserts_all_succeed(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=512)
    create_numbers(cluster, 0)

    def insert_rows(first_id):
        cluster.connect().execute(
            "INSERT INTO numbers VALUES "
            + ", ".join(f"({first_id + index}, 1, 'a')" for index in range(50_000))
        )

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(insert_rows, range(0, 800_000, 50_000)))
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM numbers") == 800_000
    assert_memory_is_within_limit(cluster)


def test_writes_by_key_do_not_hold_unused_columns(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE products (id int PRIMARY KEY, stock int, description text NOT NULL)",
        "INSERT INTO products SELECT g, 1, repeat('x', 20000) || g FROM generate_series(1, 20000) g",
    )
    connection = cluster.connect()
    insertion = "INSERT INTO products SELECT g, 0, '' FROM generate_series(1, 20001) g ON CONFLICT"
    assert connection.execute(f"{insertion} DO NOTHING").rowcount == 1
    assert connection.execute(f"{insertion} (id) DO UPDATE SET stock = 7").rowcount == 20001
    with connection.transaction():
        connection.execute(
            "UPDATE products SET stock = stock + 1 WHERE id = 1; UPDATE products SET stock = stock + 1 WHERE id = 1"
        )
        assert fetch_rows(
            connection, "SELECT stock, length(description) FROM products WHERE id = 1"
        ) == [(9, 20001)]
    assert (
        connection.execute("DELETE FROM products WHERE id = ANY(%s)", [list(range(20000))]).rowcount
        == 19999
    )
    assert_memory_is_within_limit(cluster)


def test_connections_that_prepare_the_same_statements_share_their_memory(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    create_numbers(cluster, 1)
    items = ", ".join(f"n.label AS c{index}" for index in range(40))
    for connection in [cluster.connect() for _ in range(50)]:
        for index in range(80):
            query = f"SELECT {items}, id AS id{index} FROM numbers n WHERE id = $1"
            assert not connection.pgconn.prepare(f"s{index}".encode(), query.encode()).error_message


@pytest.mark.load_sensitive
def test_window_over_whole_partition_runs_if_it_fits_in_process(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=512)
    create_numbers(cluster, 2_000_000)
    # The merge of the new rows starts after a second, and takes memory too.
    for _ in range(3):
        wait_until(lambda: measure_busy_core_count(cluster) < 0.05, description="the node is idle")
    query = "SELECT max(w), count(label) FROM (SELECT label, ntile(4) OVER (ORDER BY category, id) AS w FROM numbers) t"
    assert fetch_rows(cluster.connect(), query) == [(4, 2_000_000)]
