"""Writes through the PostgreSQL protocol: what a statement reports, and what it stores."""

import contextlib

import psycopg
import pytest
from conftest import fetch_rows, fetch_value, wait_until


def connect_as_own_client(cluster, index):
    """Open a connection with its own session token. Return it with the list that receives its notices."""
    connection, notices = cluster.connect(index), []
    connection.execute("SET rumordb.session_token = ''")
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    return connection, notices


def wait_for_node_state(connection, name, state):
    query = "SELECT state FROM system.nodes WHERE node = %s"
    wait_until(
        lambda: fetch_value(connection, query, [name]) == state,
        description=f"node {name} is {state}",
    )


def count_conflicts(connection):
    connection.execute("CALL rumordb.wait_until_visible()")
    return fetch_value(connection, "SELECT count(*) FROM system.conflicts")


# One UUID for all rows of an UPDATE by key.


def count_codes_after_update(start_cluster, statement):
    connection = start_cluster(node_count=1).connect()
    connection.execute(
        "CREATE TABLE gift_cards (id int PRIMARY KEY, code uuid DEFAULT gen_random_uuid())"
    )
    connection.execute("INSERT INTO gift_cards (id) VALUES (1), (2), (3)")
    assert connection.execute(statement).rowcount == 3
    return fetch_value(connection, "SELECT count(DISTINCT code) FROM gift_cards")


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE gift_cards SET code = gen_random_uuid() WHERE id IN (1, 2, 3)",
        "UPDATE gift_cards SET code = DEFAULT WHERE id = ANY ('{1,2,3}')",
    ],
)
def test_update_by_key_evaluates_gen_random_uuid_for_each_row(start_cluster, statement):
    """A volatile function is evaluated once for each row."""
    assert count_codes_after_update(start_cluster, statement) == 3


def test_control_update_by_scan_evaluates_gen_random_uuid_for_each_row(start_cluster):
    """A control, with a predicate that is not a list of keys."""
    assert (
        count_codes_after_update(
            start_cluster, "UPDATE gift_cards SET code = gen_random_uuid() WHERE id <= 3"
        )
        == 3
    )


# A write by key reads the stable frontier, which stands still while any node catches up.


def insert_order_while_node_catches_up(start_cluster, fault):
    """Return a cluster in which n2 has a backlog of about 160 MiB, and order 1 is visible at every node."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE orders (id int PRIMARY KEY, status text)",
        "CREATE TABLE sales (id int PRIMARY KEY, payload text)",
    )
    writer, _ = connect_as_own_client(cluster, 0)
    cluster.kill_nodes(2) if fault == "restart" else cluster.partition_nodes(2)
    wait_for_node_state(writer, "n2", "down")
    payload = " || ".join(f"md5((id * 16 + {index})::text)" for index in range(16))
    for first_id in range(0, 640_000, 40_000):
        writer.execute(
            f"INSERT INTO sales SELECT id, {payload} FROM generate_series({first_id}, {first_id + 39_999}) AS id"
        )
    writer.execute("CALL rumordb.wait_until_visible()")
    cluster.start_nodes() if fault == "restart" else cluster.heal_partition()
    wait_for_node_state(writer, "n2", "up")
    writer.execute("INSERT INTO orders VALUES (1, 'new')")
    writer.execute("CALL rumordb.wait_until_visible()")
    assert fetch_rows(connect_as_own_client(cluster, 1)[0], "SELECT * FROM orders") == [(1, "new")]
    return cluster


@pytest.mark.parametrize("fault", ["restart", "partition"])
def test_write_by_key_finds_a_visible_row_while_another_node_catches_up(start_cluster, fault):
    """After wait_until_visible() at n0, an UPDATE by key at n1 changes the row that a SELECT at n1 returns."""
    cluster = insert_order_while_node_catches_up(start_cluster, fault)
    connection, notices = connect_as_own_client(cluster, 1)
    row_count = connection.execute("UPDATE orders SET status = 'paid' WHERE id = 1").rowcount
    assert (row_count, fetch_rows(connection, "SELECT * FROM orders")) == (1, [(1, "paid")]), (
        f"notices={notices}"
    )


def test_control_write_by_scan_finds_a_visible_row_while_another_node_catches_up(start_cluster):
    """A control, with a predicate that is not a list of keys."""
    connection, _ = connect_as_own_client(
        insert_order_while_node_catches_up(start_cluster, "restart"), 1
    )
    assert (
        connection.execute(
            "UPDATE orders SET status = 'paid' WHERE id = 1 AND status = 'new'"
        ).rowcount
        == 1
    )


# An open transaction combines the definitions after a migration with the rows before it.

MIGRATIONS = {
    "reload": "TRUNCATE items; INSERT INTO items VALUES (1, 10), (2, 20)",
    "table_swap": "CREATE TABLE new_items (id int PRIMARY KEY, stock int); INSERT INTO new_items SELECT * FROM items; "
    "ALTER TABLE items RENAME TO old_items; ALTER TABLE new_items RENAME TO items",
    "column_copy": "ALTER TABLE items ADD COLUMN new_stock bigint; UPDATE items SET new_stock = stock; "
    "ALTER TABLE items DROP COLUMN stock; ALTER TABLE items RENAME COLUMN new_stock TO stock",
    "without_ddl": "DELETE FROM items; INSERT INTO items VALUES (1, 10), (2, 20)",
}


def begin_transaction_before_migration(start_cluster, migration):
    """Return a connection whose open transaction has read `items` before another client committed `migration`.
    The migration is one transaction, and `items` has the same rows before and after it."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, stock int)",
        "INSERT INTO items VALUES (1, 10), (2, 20)",
    )
    connection, migrator = (
        connect_as_own_client(cluster, 0)[0],
        connect_as_own_client(cluster, 0)[0],
    )
    connection.execute("BEGIN")
    assert fetch_rows(connection, "SELECT id, stock FROM items ORDER BY id") == [(1, 10), (2, 20)]
    migrator.execute(f"BEGIN; {MIGRATIONS[migration]}; COMMIT")
    migrator.execute("CALL rumordb.wait_until_visible()")
    return connection


def check_transaction_reads_its_cut_after_an_insert(connection):
    try:
        connection.execute("INSERT INTO items (id, stock) VALUES (3, 30)")
        rows = fetch_rows(connection, "SELECT id, stock FROM items ORDER BY id")
    except psycopg.DatabaseError:
        return
    assert rows == [(1, 10), (2, 20), (3, 30)]


@pytest.mark.parametrize("migration", ["reload", "table_swap", "column_copy"])
def test_transaction_that_has_written_does_not_see_half_of_a_migration(start_cluster, migration):
    """A transaction is visible whole or not at all, and all reads of a transaction see one cut."""
    check_transaction_reads_its_cut_after_an_insert(
        begin_transaction_before_migration(start_cluster, migration)
    )


def test_control_transaction_that_has_written_does_not_see_half_of_a_transaction_without_ddl(
    start_cluster,
):
    """A control, with DELETE instead of TRUNCATE."""
    check_transaction_reads_its_cut_after_an_insert(
        begin_transaction_before_migration(start_cluster, "without_ddl")
    )


def check_decrement_is_applied_or_listed(connection):
    try:
        row_count = connection.execute("UPDATE items SET stock = stock - 1 WHERE id = 1").rowcount
        connection.execute("COMMIT")
    except psycopg.DatabaseError:
        return
    assert row_count == 1, (
        "the row exists before and after the migration, and the transaction has selected it"
    )
    assert (
        fetch_value(connection, "SELECT stock FROM items WHERE id = 1") == 9
        or count_conflicts(connection) > 0
    )


@pytest.mark.parametrize("migration", ["reload", "table_swap"])
def test_update_by_key_in_a_transaction_is_not_lost_to_a_migration(start_cluster, migration):
    """An UPDATE that is concurrent with a TRUNCATE or a RENAME applies, fails, or is in system.conflicts."""
    check_decrement_is_applied_or_listed(
        begin_transaction_before_migration(start_cluster, migration)
    )


def test_control_update_by_key_in_a_transaction_is_not_lost_to_a_transaction_without_ddl(
    start_cluster,
):
    """A control, with DELETE instead of TRUNCATE."""
    check_decrement_is_applied_or_listed(
        begin_transaction_before_migration(start_cluster, "without_ddl")
    )


# Equal concurrent DDL yields one table with the rows of both transactions.


def run_overlapping_transactions(start_cluster, setup, first_statement, second_statement):
    """Run two transactions that overlap in time, and return the first one's connection after both have committed."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, amount int)",
        "INSERT INTO sales VALUES (1, 10), (2, 20)",
        *setup,
    )
    connections = [connect_as_own_client(cluster, 0)[0] for _ in range(2)]
    for connection, statement in zip(
        connections, [first_statement, second_statement], strict=False
    ):
        connection.execute(f"BEGIN; {statement}")
    for connection in connections:
        try:
            connection.execute("COMMIT")
        except psycopg.DatabaseError:
            continue
        connection.execute("CALL rumordb.wait_until_visible()")
    return connections[0]


CREATE_REPORT = "CREATE TABLE report AS SELECT sum(amount) AS revenue FROM sales"


def test_equal_concurrent_create_table_as_counts_once(start_cluster):
    """Equal concurrent statements count once."""
    connection = run_overlapping_transactions(start_cluster, [], CREATE_REPORT, CREATE_REPORT)
    assert fetch_rows(connection, "SELECT revenue FROM report") == [(30,)]


def test_different_concurrent_create_table_as_do_not_share_a_table(start_cluster):
    """If two tables get one name, the later one has it, and the other is a duplicate_table conflict."""
    connection = run_overlapping_transactions(
        start_cluster, [], f"{CREATE_REPORT} WHERE id = 1", f"{CREATE_REPORT} WHERE id = 2"
    )
    assert fetch_rows(connection, "SELECT revenue FROM report") in ([(10,)], [(20,)])


def test_concurrent_truncate_and_reload_does_not_keep_both_loads(start_cluster):
    """A row that is written concurrently with a TRUNCATE is not in the table."""
    reload = "TRUNCATE report; INSERT INTO report SELECT sum(amount) FROM sales"
    connection = run_overlapping_transactions(start_cluster, [CREATE_REPORT], reload, reload)
    assert fetch_value(connection, "SELECT count(*) FROM report") <= 1


def test_control_concurrent_create_table_as_with_different_columns(start_cluster):
    """A control, with a second column in one of the tables."""
    other_statement = (
        "CREATE TABLE report AS SELECT sum(amount) AS revenue, count(*) AS sale_count FROM sales"
    )
    connection = run_overlapping_transactions(start_cluster, [], CREATE_REPORT, other_statement)
    assert (fetch_rows(connection, "SELECT revenue FROM report"), count_conflicts(connection)) == (
        [(30,)],
        1,
    )


# A write without a read is planned on a catalog that lacks the DDL of the same client.


def insert_after_own_ddl_at_another_node(start_cluster, fault, ddl, backlog_statement_count):
    """Run `ddl` at n0 while n2 is away. Once all nodes are up, insert a row at n2 as the same client (role and address).
    Return the rows of `feed` with the notices of the INSERT, or None if the INSERT has failed."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE feed (id int PRIMARY KEY)",
        "CREATE TABLE sales (id int PRIMARY KEY, payload text)",
    )
    writer, _ = connect_as_own_client(cluster, 0)
    cluster.kill_nodes(2) if fault == "restart" else cluster.partition_nodes(2)
    wait_for_node_state(writer, "n2", "down")
    payload = " || ".join(f"md5((id * 16 + {index})::text)" for index in range(16))
    for first_id in range(0, 9000 * backlog_statement_count, 9000):
        writer.execute(
            f"INSERT INTO sales SELECT id, {payload} FROM generate_series({first_id}, {first_id + 8999}) AS id"
        )
    first_connection = cluster.connect(0)
    first_connection.execute(ddl)
    cluster.start_nodes() if fault == "restart" else cluster.heal_partition()
    wait_for_node_state(writer, "n2", "up")
    second_connection, notices = cluster.connect(2), []
    for name in ["n0", "n1", "n2"]:
        wait_for_node_state(second_connection, name, "up")
    second_connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    try:
        second_connection.execute("INSERT INTO feed VALUES (1)")
    except psycopg.DatabaseError:
        return None
    insert_notices = list(notices)
    second_connection.execute("CALL rumordb.wait_until_visible()")
    return fetch_rows(first_connection, "SELECT * FROM feed"), insert_notices


@pytest.mark.parametrize(
    "fault, ddl",
    [
        ("restart", "TRUNCATE feed"),
        (
            "partition",
            "ALTER TABLE feed RENAME TO old_feed; CREATE TABLE feed (id int PRIMARY KEY)",
        ),
    ],
    ids=["truncate", "table_swap"],
)
def test_insert_follows_the_ddl_of_its_client_at_a_node_that_catches_up(start_cluster, fault, ddl):
    """The writes of a client without a token apply in the order of their acknowledgements if all nodes answer."""
    result = insert_after_own_ddl_at_another_node(
        start_cluster, fault, ddl, backlog_statement_count=30
    )
    assert result is None or result[0] == [(1,)], f"(rows, notices)={result}"


def test_control_insert_follows_the_ddl_of_its_client_at_a_node_without_a_backlog(start_cluster):
    """A control, with a node that catches up at once."""
    assert insert_after_own_ddl_at_another_node(
        start_cluster, "restart", "TRUNCATE feed", backlog_statement_count=0
    )[0] == [(1,)]


# A lost update is not listed.


def count_conflicts_after_lost_update(start_cluster, statement):
    """Two connections select the quantity 10. One writes 8, and then the other runs `statement`, which writes 9."""
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE stock (id int PRIMARY KEY, store int, quantity int)",
        "INSERT INTO stock VALUES (1, 7, 10)",
        "CREATE TABLE requests (id int PRIMARY KEY)",
    )
    first_connection, second_connection = cluster.connect(), cluster.connect()
    for connection in (first_connection, second_connection):
        assert fetch_value(connection, "SELECT quantity FROM stock WHERE id = 1") == 10
    first_connection.execute("UPDATE stock SET quantity = 8 WHERE id = 1")
    second_connection.execute(statement)
    assert fetch_value(second_connection, "SELECT quantity FROM stock") == 9
    return count_conflicts(second_connection)


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE stock SET quantity = 9 WHERE id = 1 AND store = 7",
        "BEGIN; INSERT INTO requests VALUES (1) ON CONFLICT DO NOTHING; UPDATE stock SET quantity = 9 WHERE id = 1; COMMIT",
    ],
    ids=["predicate_on_another_column", "beside_on_conflict_do_nothing"],
)
def test_write_of_a_selected_row_lists_the_value_that_it_has_not_seen(start_cluster, statement):
    """A write is judged against the cut at which its connection selected the row, also within one pool."""
    assert count_conflicts_after_lost_update(start_cluster, statement) == 1


def test_control_write_by_key_of_a_selected_row_lists_the_value_that_it_has_not_seen(start_cluster):
    """A control, with a statement by key."""
    assert (
        count_conflicts_after_lost_update(
            start_cluster, "UPDATE stock SET quantity = 9 WHERE id = 1"
        )
        == 1
    )


# A lack of memory counts as an unreachable replica.


def check_writes_by_key_after_a_load(start_cluster, row_count):
    connection = start_cluster(node_count=1, memory_mib=256).connect()
    connection.execute(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int CHECK (quantity >= 0))"
    )
    connection.execute(
        f"BEGIN; INSERT INTO stock SELECT id, 1 FROM generate_series(1, {row_count}) AS id"
    )
    try:
        assert connection.execute("UPDATE stock SET quantity = 5 WHERE id = -1").rowcount == 0
    except (psycopg.errors.OutOfMemory, psycopg.errors.ProgramLimitExceeded):
        return
    with pytest.raises(psycopg.DatabaseError):
        connection.execute("UPDATE stock SET quantity = quantity - 5 WHERE id = 1")


def test_write_by_key_after_a_large_insert_reports_its_row_count_or_fails(start_cluster):
    """Without a fault, a statement by key reports PostgreSQL's row count and is checked against the row that it reads."""
    check_writes_by_key_after_a_load(start_cluster, 2_000_000)


def test_control_write_by_key_after_a_small_insert_reports_its_row_count(start_cluster):
    """A control, with 20,000 rows."""
    check_writes_by_key_after_a_load(start_cluster, 20_000)


@pytest.mark.parametrize("time_zone", ["Europe/Helsinki", pytest.param("UTC", id="control")])
def test_timestamptz_epoch_does_not_depend_on_the_time_zone(start_cluster, time_zone):
    """The input 'epoch' is 1970-01-01 00:00 UTC."""
    connection = start_cluster(node_count=1).connect()
    connection.execute(f"SET TimeZone = '{time_zone}'")
    connection.execute("CREATE TABLE watermarks (id int PRIMARY KEY, loaded_until timestamptz)")
    connection.execute("INSERT INTO watermarks VALUES (1, 'epoch')")
    assert fetch_value(connection, "SELECT extract(epoch FROM loaded_until) FROM watermarks") == 0


# A table that is created again gets the id of the dropped one.


def create_table_again_behind_a_partition(start_cluster, first_columns):
    """Create and drop `staging` at n0. With the same token, create and fill it at n2, which is cut off. Return its rows after the heal."""
    cluster = start_cluster()
    first_connection, second_connection = connect_as_own_client(cluster, 0)[0], cluster.connect(2)
    cluster.partition_nodes(2)
    wait_for_node_state(first_connection, "n2", "down")
    first_connection.execute(f"CREATE TABLE staging ({first_columns})")
    first_connection.execute("DROP TABLE staging")
    second_connection.execute(
        f"SET rumordb.session_token = '{fetch_value(first_connection, 'SHOW rumordb.session_token')}'"
    )
    try:
        second_connection.execute("CREATE TABLE staging (id int PRIMARY KEY)")
        second_connection.execute("INSERT INTO staging VALUES (1)")
    except psycopg.DatabaseError:
        return None
    cluster.heal_partition()
    wait_for_node_state(first_connection, "n2", "up")
    wait_for_node_state(second_connection, "n0", "up")
    second_connection.execute("CALL rumordb.wait_until_visible()")
    return fetch_rows(second_connection, "SELECT id FROM staging")


def test_table_created_after_its_drop_survives_the_heal(start_cluster):
    """With a session token, a query reflects the client's DDL and writes under every fault."""
    assert create_table_again_behind_a_partition(start_cluster, "id int PRIMARY KEY") in (
        None,
        [(1,)],
    )


def test_control_table_created_after_the_drop_of_a_different_one_survives_the_heal(start_cluster):
    """A control, with other columns in the dropped table."""
    assert create_table_again_behind_a_partition(
        start_cluster, "id int PRIMARY KEY, label text"
    ) == [(1,)]


# A transaction with DDL of its own keeps the catalog of that moment.


def load_feed_after_ddl_of_another_connection(
    start_cluster, ddl, is_staging_created_in_transaction
):
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE feed (id int PRIMARY KEY)")
    loader, other_connection = cluster.connect(), cluster.connect()
    statements = ["BEGIN", "CREATE TEMPORARY TABLE staging (id int PRIMARY KEY)"]
    for statement in statements if is_staging_created_in_transaction else reversed(statements):
        loader.execute(statement)
    loader.execute("INSERT INTO staging VALUES (1)")
    other_connection.execute(ddl)
    try:
        loader.execute("INSERT INTO feed SELECT id FROM staging")
        loader.execute("COMMIT")
    except psycopg.DatabaseError:
        return None
    return fetch_rows(loader, "SELECT id FROM feed")


@pytest.mark.parametrize(
    "ddl",
    [
        "TRUNCATE feed",
        "ALTER TABLE feed RENAME TO old_feed; CREATE TABLE feed (id int PRIMARY KEY)",
    ],
    ids=["truncate", "table_swap"],
)
def test_insert_in_a_transaction_with_ddl_follows_the_ddl_in_its_cut(start_cluster, ddl):
    """The cut of the INSERT holds the client's acknowledged TRUNCATE or RENAME, so the INSERT applies after it."""
    assert load_feed_after_ddl_of_another_connection(start_cluster, ddl, True) in (None, [(1,)])


def test_control_insert_in_a_transaction_without_ddl_follows_the_ddl_in_its_cut(start_cluster):
    """A control, with the temporary table created before BEGIN."""
    assert load_feed_after_ddl_of_another_connection(start_cluster, "TRUNCATE feed", False) == [
        (1,)
    ]


# Small differences from PostgreSQL in what takes effect.


@pytest.mark.parametrize("statement", ["VACUUM", pytest.param("ANALYZE", id="control")])
def test_failed_query_string_with_vacuum_has_no_effect(start_cluster, statement):
    """The statements of one query string are one transaction."""
    connection = start_cluster(node_count=1).connect()
    connection.execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
    with pytest.raises(psycopg.DatabaseError):
        connection.execute(f"DELETE FROM items; {statement}; INSERT INTO items VALUES (NULL)")
    assert fetch_rows(connection, "SELECT id FROM items") == [(1,)]


def test_insert_follows_the_position_of_pg_temp_in_search_path(start_cluster):
    """With pg_temp last in search_path, a permanent table hides a temporary one."""
    connection = start_cluster(node_count=1).connect()
    connection.execute(
        "CREATE TABLE items (id int PRIMARY KEY); CREATE TEMPORARY TABLE items (id int PRIMARY KEY)"
    )
    try:
        connection.execute("SET search_path = public, pg_temp")
    except psycopg.errors.FeatureNotSupported:
        return
    connection.execute("INSERT INTO items VALUES (1)")
    assert fetch_rows(connection, "SELECT id FROM public.items") == [(1,)]


def test_rolled_back_on_commit_drop_has_no_effect(start_cluster):
    """DDL is transactional, so ROLLBACK TO also undoes ON COMMIT DROP."""
    connection = start_cluster(node_count=1).connect()
    connection.execute(
        "BEGIN; SAVEPOINT attempt; CREATE TEMPORARY TABLE basket (id int) ON COMMIT DROP; ROLLBACK TO attempt"
    )
    connection.execute(
        "CREATE TEMPORARY TABLE basket (id int); INSERT INTO basket VALUES (1); COMMIT"
    )
    assert fetch_rows(connection, "SELECT id FROM basket") == [(1,)]


# A column reference with a schema, as SQLAlchemy writes it for a table outside the default schema.


def sum_quantities_after_concurrent_statements(start_cluster, statement):
    """Run `statement` in two overlapping transactions. Return the sum of the quantities, which starts at 0."""
    setup = [
        "CREATE SCHEMA shop",
        "CREATE TABLE shop.stock (id int PRIMARY KEY, quantity int, last_day date)",
        "INSERT INTO shop.stock VALUES (1, 0)",
    ]
    return fetch_value(
        run_overlapping_transactions(start_cluster, setup, statement, statement),
        "SELECT sum(quantity) FROM shop.stock",
    )


QUALIFIERS = ["shop.stock", pytest.param("stock", id="control")]


@pytest.mark.parametrize("qualifier", QUALIFIERS)
def test_concurrent_increments_of_a_qualified_column_all_count(start_cluster, qualifier):
    """Concurrent increments all count."""
    statement = (
        f"UPDATE shop.stock SET quantity=({qualifier}.quantity + 1) WHERE {qualifier}.id = 1"
    )
    assert sum_quantities_after_concurrent_statements(start_cluster, statement) == 2


@pytest.mark.parametrize("qualifier", QUALIFIERS)
def test_isolated_node_accepts_an_update_by_a_qualified_key(start_cluster, qualifier):
    """A node that reaches no other accepts an UPDATE by key."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE SCHEMA shop",
        "CREATE TABLE shop.stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO shop.stock SELECT id, 0 FROM generate_series(1, 20) AS id",
    )
    connection, _ = connect_as_own_client(cluster, 0)
    cluster.partition_nodes(0)
    wait_until(
        lambda: (
            fetch_value(connection, "SELECT count(*) FROM system.nodes WHERE state = 'up'") == 1
        ),
        description="n0 is isolated",
    )
    for key in range(1, 21):
        assert (
            connection.execute(
                f"UPDATE shop.stock SET quantity = 5 WHERE {qualifier}.id = {key}"
            ).rowcount
            == 1
        )


# An upsert of a new key becomes a plain insert.

UPSERT = "INSERT INTO shop.stock VALUES (2, 1, '2027-01-08') ON CONFLICT (id) DO UPDATE SET quantity = stock.quantity + EXCLUDED.quantity"


@pytest.mark.parametrize(
    "suffix",
    [
        pytest.param(
            ", last_day = greatest(stock.last_day, EXCLUDED.last_day)",
            id="beside_an_assignment_that_reads_the_row",
        ),
        pytest.param(" WHERE EXCLUDED.quantity > 0", id="with_a_condition"),
        pytest.param(", last_day = EXCLUDED.last_day", id="control"),
    ],
)
def test_concurrent_upsert_increments_of_a_new_key_all_count(start_cluster, suffix):
    """Concurrent increments all count, with any predicate or ON CONFLICT."""
    assert sum_quantities_after_concurrent_statements(start_cluster, UPSERT + suffix) == 2


# A value that is concurrent with both a DROP COLUMN and a TRUNCATE.


@pytest.mark.parametrize(
    "ddl",
    [
        pytest.param(
            "ALTER TABLE items DROP COLUMN label; TRUNCATE items", id="drop_column_and_truncate"
        ),
        pytest.param("ALTER TABLE items DROP COLUMN label", id="control_drop_column"),
        pytest.param("TRUNCATE items", id="control_truncate"),
    ],
)
def test_update_that_loses_to_ddl_is_listed(start_cluster, ddl):
    """A value that is written concurrently with a DROP COLUMN or a TRUNCATE is in system.conflicts."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, stock int, label text)",
        "INSERT INTO items VALUES (1, 10, 'tea')",
    )
    migrator, writer = connect_as_own_client(cluster, 0)[0], connect_as_own_client(cluster, 1)[0]
    migrator.execute(f"BEGIN; {ddl}")
    writer.execute("UPDATE items SET label = 'chai' WHERE id = 1")
    migrator.execute("COMMIT")
    for connection in (migrator, writer):
        connection.execute("CALL rumordb.wait_until_visible()")
    assert fetch_rows(writer, "SELECT lost_values FROM system.conflicts")[:1] == [
        ('{"label": "chai"}',)
    ]


# A TRUNCATE or a DROP COLUMN counts as having seen the writes between its statement and its COMMIT.


def write_during_open_migration(start_cluster, migration, writer_index, has_tokens):
    """Commit the row (4, 40) at node `writer_index` while `migration` is open at n0. Check that it is stored or listed."""
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, stock int)",
        "INSERT INTO items VALUES (1, 10), (2, 20)",
    )
    migrator, writer = [
        connect_as_own_client(cluster, index)[0] if has_tokens else cluster.connect(index)
        for index in (0, writer_index)
    ]
    migrator.execute(f"BEGIN; {MIGRATIONS[migration]}")
    writer.execute("INSERT INTO items VALUES (4, 40)")
    with contextlib.suppress(psycopg.DatabaseError):
        migrator.execute("COMMIT")
    for connection in (migrator, writer):
        connection.execute("CALL rumordb.wait_until_visible()")
    rows, conflicts = (
        fetch_rows(writer, "SELECT stock FROM items WHERE id = 4"),
        fetch_rows(writer, "SELECT lost_values FROM system.conflicts"),
    )
    assert rows == [(40,)] or '"stock": 40' in str(conflicts), f"rows={rows}, conflicts={conflicts}"


@pytest.mark.parametrize("migration", ["reload", "column_copy"])
@pytest.mark.parametrize(
    "writer_index, has_tokens",
    [(0, True), (1, False)],
    ids=["other_client_at_the_same_node", "same_pool_at_another_node"],
)
def test_write_during_an_open_migration_is_stored_or_listed(
    start_cluster, migration, writer_index, has_tokens
):
    """A write that a TRUNCATE or a DROP COLUMN has not seen is in the table or in system.conflicts."""
    write_during_open_migration(start_cluster, migration, writer_index, has_tokens)


@pytest.mark.parametrize("migration", ["reload", "column_copy"])
def test_control_write_of_another_client_at_another_node_during_an_open_migration_is_listed(
    start_cluster, migration
):
    """A control, with a writer that shares neither the node nor the identity of the migration."""
    write_during_open_migration(start_cluster, migration, writer_index=1, has_tokens=True)


# Statements by key that an isolated node refuses.


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(
            "INSERT INTO totals VALUES ({store}, '2027-01-08', 1) ON CONFLICT (store, day) DO UPDATE SET amount = coalesce(EXCLUDED.amount, 0)",
            id="function_of_excluded",
        ),
        pytest.param(
            "UPDATE totals SET amount = amount + 1 WHERE store = {store} AND day = date_trunc('day', now())",
            id="timestamp_for_a_date_key",
        ),
        pytest.param(
            "UPDATE totals SET amount = amount + 1 WHERE store = {store} AND day = current_date",
            id="control_date_key",
        ),
        pytest.param(
            "INSERT INTO totals VALUES ({store}, '2027-01-08', 1) ON CONFLICT (store, day) DO UPDATE SET amount = EXCLUDED.amount",
            id="control_excluded",
        ),
    ],
)
def test_isolated_node_accepts_a_write_that_needs_no_stored_value(start_cluster, statement):
    """A node that reaches no other accepts a statement that lists full keys and reads no stored value."""
    cluster = start_cluster(node_count=6)
    cluster.run_statements(
        "CREATE TABLE totals (store int, day date, amount int, PRIMARY KEY (store, day))"
    )
    connection, _ = connect_as_own_client(cluster, 0)
    cluster.partition_nodes(0)
    wait_until(
        lambda: (
            fetch_value(connection, "SELECT count(*) FROM system.nodes WHERE state = 'up'") == 1
        ),
        description="n0 is isolated",
    )
    for store in range(1, 21):
        connection.execute(statement.format(store=store))
