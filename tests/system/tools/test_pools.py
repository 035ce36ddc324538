"""Connection pools and PgBouncer."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value, run_rumordb, wait_until

CREATION = "CREATE TABLE orders (id int PRIMARY KEY, status text)"
SET_TOKEN = "SET rumordb.session_token = ''"
SERVER_CONNECTION_COUNT = 3


def start_cluster_pool(start_pgbouncer, cluster, pool_mode):
    """Start PgBouncer before all nodes of `cluster`, and return its DSN without a database."""
    hosts = ",".join(node["address"] for node in cluster.nodes)
    server_dsn = psycopg.conninfo.make_conninfo(cluster.nodes[0]["dsn"], host=hosts)
    dsn = start_pgbouncer(
        server_dsn, pool_mode, SERVER_CONNECTION_COUNT, "server_round_robin = 1\n"
    )
    return dsn.removesuffix("/rumordb")


def connect_pooled(dsn):
    return psycopg.connect(f"{dsn}/alias", autocommit=True, prepare_threshold=None)


def run_on_each_server_connection(dsn, query):
    """Return the results of `query` in concurrent transactions that occupy the whole pool."""
    with ExitStack() as cleanup:
        connections = [
            cleanup.enter_context(connect_pooled(dsn)) for _ in range(SERVER_CONNECTION_COUNT)
        ]
        for connection in connections:
            connection.execute("BEGIN")
        return [fetch_value(connection, query) for connection in connections]


def assert_updates_find_inserts(run_insert, run_update):
    """Each function executes a statement, and returns its row count."""
    row_counts = []
    for key in range(-20, 0):
        run_insert(f"INSERT INTO orders VALUES ({key}, 'new')")
        row_counts.append(run_update(f"UPDATE orders SET status = 'paid' WHERE id = {key}"))
    assert row_counts == [1] * 20


def assert_connections_are_one_client(inserter, updater):
    assert_updates_find_inserts(inserter.execute, lambda sql: updater.execute(sql).rowcount)


def assert_pool_is_one_client(dsn):
    def run_statement(statement):
        with connect_pooled(dsn) as connection:
            return connection.execute(statement).rowcount

    timeouts = [
        run_on_each_server_connection(dsn, f"SHOW {name}")
        for name in ("statement_timeout", "idle_in_transaction_session_timeout")
    ]
    assert timeouts == [["0"] * SERVER_CONNECTION_COUNT] * 2
    assert_updates_find_inserts(run_statement, run_statement)


@pytest.mark.parametrize("reset_index", [0, 1], ids=["inserter", "updater"])
@pytest.mark.parametrize(
    "statements",
    [
        [SET_TOKEN, "DISCARD ALL"],
        ["BEGIN", "SET LOCAL rumordb.session_token = ''", "COMMIT"],
        ["BEGIN", "SELECT set_config('rumordb.session_token', '', true)", "ROLLBACK"],
    ],
    ids=["discard_all", "commit", "rollback"],
)
def test_connection_returns_to_its_role_and_address(start_cluster, statements, reset_index):
    cluster = start_cluster()
    cluster.run_statements(CREATION)
    connections = [cluster.connect(index) for index in range(2)]
    for statement in statements:
        connections[reset_index].execute(statement)
    assert_connections_are_one_client(*connections)
    for key in range(10):
        connections[0].execute(f"INSERT INTO orders VALUES ({key}, 'new')")
        assert fetch_rows(connections[1], f"SELECT id FROM orders WHERE id = {key}") == [(key,)]


def test_token_ends_only_with_its_scope(start_cluster):
    """Only a connection without a token gets the notice about the client's writes at the stopped node."""
    cluster = start_cluster()
    cluster.run_statements(CREATION)
    cluster.partition_nodes(2)

    def has_token(statements, **options):
        connection, notices = cluster.connect(0, **options), []
        for statement in statements:
            connection.execute(statement)
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute("TABLE orders")
        return not any("this client's latest writes" in notice for notice in notices)

    wait_until(lambda: not has_token([]))
    local_token = "SET LOCAL rumordb.session_token = ''"
    assert has_token([SET_TOKEN, f"BEGIN; {local_token}; COMMIT"])
    assert has_token([f"BEGIN; {SET_TOKEN}; ROLLBACK", "RESET ALL"])
    assert has_token([f"BEGIN; {local_token}"])
    assert has_token(["DISCARD ALL"], options="-c rumordb.session_token=")
    assert not has_token([f"BEGIN; {local_token}; COMMIT"])
    assert not has_token([f"BEGIN; {local_token}; COMMIT; SHOW rumordb.session_token"])
    assert not has_token([f"BEGIN; {local_token}; COMMIT; BEGIN"])
    assert not has_token([SET_TOKEN, "DISCARD ALL", f"BEGIN; {local_token}; COMMIT"])


def test_discard_all_keeps_the_cut_and_resets_the_settings(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(CREATION)
    writer, reader = cluster.connect(0), cluster.connect(1)
    writer.execute(SET_TOKEN)
    for key in range(0, 20, 2):
        writer.execute(f"INSERT INTO orders VALUES ({key}, 'new')")
        token = fetch_value(writer, "SHOW rumordb.session_token")
        reader.execute(f"SET rumordb.session_token = '{token}'; SET statement_timeout = '1min'")
        reader.execute(f"INSERT INTO orders VALUES ({key + 1}, 'new')")
        reader.execute("DISCARD ALL", prepare=False)
        assert reader.execute("SELECT count(*) FROM orders", prepare=False).fetchone() == (key + 2,)
    assert fetch_value(reader, "SHOW statement_timeout") == "0"
    assert fetch_value(reader, "SHOW rumordb.last_commit") is None


@pytest.mark.parametrize(
    "read",
    ["SELECT * FROM orders WHERE id = 1", "UPDATE orders SET status = upper(status) RETURNING *"],
    ids=["select", "returning"],
)
@pytest.mark.parametrize(
    ("reset", "expected_kinds"),
    [("DISCARD ALL", []), ("DISCARD TEMP", [("concurrent_update",)])],
    ids=["discard_all", "control"],
)
def test_discard_all_ends_read_tracking(start_cluster, read, reset, expected_kinds):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(CREATION, "INSERT INTO orders VALUES (1, 'new')")
    connection = cluster.connect()
    connection.execute(read)
    connection.execute(reset)
    cluster.run_statements("UPDATE orders SET status = 'paid' WHERE id = 1")
    connection.execute("UPDATE orders SET status = 'shipped' WHERE id = 1")
    assert fetch_rows(connection, "SELECT kind FROM system.conflicts") == expected_kinds


def test_reset_statements_of_npgsql_succeed(start_cluster):
    connection = start_cluster(node_count=1).connect()
    for statement, tag in [
        ("SET SESSION AUTHORIZATION DEFAULT", "SET"),
        ("RESET SESSION AUTHORIZATION", "RESET"),
        ("RESET ALL", "RESET"),
        ("CLOSE ALL", "CLOSE CURSOR ALL"),
        ("UNLISTEN *", "UNLISTEN"),
        ("SELECT pg_advisory_unlock_all()", "SELECT 1"),
        ("DISCARD SEQUENCES", "DISCARD SEQUENCES"),
        ("DISCARD PLANS", "DISCARD PLANS"),
        ("DISCARD TEMP", "DISCARD TEMP"),
    ]:
        assert connection.execute(statement).statusmessage == tag
    with pytest.raises(psycopg.errors.CantChangeRuntimeParam):
        connection.execute("SET SESSION AUTHORIZATION analyst")
    assert fetch_value(connection, "SHOW session_authorization") == "rumordb"


@pytest.mark.parametrize(("pool_mode", "is_local"), [("session", "false"), ("transaction", "true")])
def test_token_does_not_reach_the_next_client_of_pgbouncer(
    start_cluster, start_pgbouncer, pool_mode, is_local
):
    cluster = start_cluster()
    cluster.run_statements(CREATION)
    dsn = start_cluster_pool(start_pgbouncer, cluster, pool_mode)
    run_on_each_server_connection(
        dsn, f"SELECT set_config('rumordb.session_token', '', {is_local})"
    )
    assert_pool_is_one_client(dsn)


@pytest.mark.parametrize("pool_mode", ["session", "transaction"])
def test_load_backup_and_restore_leave_no_state_in_pgbouncer(
    start_cluster, start_pgbouncer, tmp_path, pool_mode
):
    cluster, row_count = start_cluster(), 300_000
    cluster.run_statements(CREATION)
    dsn = start_cluster_pool(start_pgbouncer, cluster, pool_mode)
    paths = [tmp_path / f"orders{index}.csv" for index in range(6)]
    for index, path in enumerate(paths):
        keys = range(index, row_count, len(paths))
        path.write_text("id,status\n" + "".join(f"{key},{'x' * 100}\n" for key in keys))

    def assert_rows_and_pool():
        counts = run_on_each_server_connection(dsn, "SELECT count(*) FROM orders WHERE id >= 0")
        assert counts == [row_count] * SERVER_CONNECTION_COUNT
        assert_pool_is_one_client(dsn)
        cluster.run_statements("DELETE FROM orders WHERE id < 0")

    run_rumordb("load", "--dsn", f"{dsn}/alias", "--connections", 6, "--table", "orders", *paths)
    assert_rows_and_pool()
    # A backup reads the rows from the nodes themselves, so it needs their database name.
    run_rumordb("backup", "--dsn", f"{dsn}/rumordb", tmp_path / "backup")
    cluster.run_statements("DROP TABLE orders")
    run_rumordb("restore", "--dsn", f"{dsn}/alias", tmp_path / "backup")
    assert_rows_and_pool()


def test_lost_update_in_a_transaction_is_listed_behind_pgbouncer(start_cluster, start_pgbouncer):
    cluster = start_cluster()
    cluster.run_statements(CREATION, "INSERT INTO orders VALUES (1, 'new')")
    dsn = start_cluster_pool(start_pgbouncer, cluster, "transaction")
    with connect_pooled(dsn) as first, connect_pooled(dsn) as second:
        for connection in (first, second):
            connection.execute("BEGIN; SELECT status FROM orders WHERE id = 1")
        for connection, status in [(first, "paid"), (second, "cancelled")]:
            connection.execute(f"UPDATE orders SET status = '{status}' WHERE id = 1; COMMIT")
        assert fetch_rows(first, "SELECT kind, lost_values FROM system.conflicts") == [
            ("concurrent_update", '{"status": "paid"}')
        ]


@pytest.mark.xfail_cases("scan", reason="a known issue")
@pytest.mark.parametrize(
    "query",
    ["SELECT count(*) FROM orders", "SELECT status FROM orders WHERE store = 1 AND id = 0"],
    ids=["scan", "control"],
)
def test_update_of_an_own_insert_is_no_conflict_after_a_scan_of_another_client(
    start_cluster,
    start_pgbouncer,
    query,
):
    cluster = start_cluster()
    cluster.run_statements(
        "CREATE TABLE orders (store int, id int, status text, PRIMARY KEY (store, id))",
        "INSERT INTO orders VALUES (1, 0, 'paid')",
    )
    dsn = start_cluster_pool(start_pgbouncer, cluster, "transaction")
    run_on_each_server_connection(dsn, query)
    with connect_pooled(dsn) as connection:
        for key in range(1, SERVER_CONNECTION_COUNT + 1):
            connection.execute(f"INSERT INTO orders VALUES (1, {key}, 'new')")
            connection.execute(f"UPDATE orders SET status = 'paid' WHERE store = 1 AND id = {key}")
        assert fetch_rows(connection, "SELECT kind, lost_values FROM system.conflicts") == []


@pytest.mark.parametrize("is_pooled", [True, False], ids=["pooled", "control"])
def test_load_continues_after_a_node_is_killed(
    start_cluster,
    start_pgbouncer,
    tmp_path,
    is_pooled,
):
    cluster, row_count = start_cluster(), 3_000_000
    cluster.run_statements("CREATE TABLE orders (id int PRIMARY KEY, status text)")
    connection = cluster.connect(0)
    dsn = cluster.nodes[0]["dsn"]
    if is_pooled:
        dsn = f"{start_cluster_pool(start_pgbouncer, cluster, 'transaction')}/alias"
    path = tmp_path / "orders.csv"
    path.write_text("id,status\n" + "".join(f"{key},new\n" for key in range(row_count)))
    query = "SELECT node FROM pg_stat_activity WHERE query LIKE 'COPY%' AND state = 'active' AND node <> 'n0'"
    with ThreadPoolExecutor() as executor:
        load = executor.submit(
            run_rumordb, "load", "--dsn", dsn, "--connections", 3, "--table", "orders", path
        )
        rows = wait_until(lambda: fetch_rows(connection, query), description="a COPY is running")
        cluster.kill_nodes(int(rows[0][0].removeprefix("n")))
        load.result()
    assert fetch_value(connection, "SELECT count(*) FROM orders") == row_count
