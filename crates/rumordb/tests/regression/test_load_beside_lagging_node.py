"""`rumordb load` while a node other than that of its connection string is reconciling."""

import time

import pytest
from conftest import ROLE_PASSWORD, fetch_rows, run_rumordb, wait_until
from psycopg.conninfo import make_conninfo
from test_membership import connect_with_token, count_nodes, get_node_paths, is_ready, poll_until

ROW_COUNT = 600_000
CREATE_PRICES = "CREATE TABLE prices (id int, label text, currency text DEFAULT 'FIM')"
MIGRATIONS = {
    "truncate": "TRUNCATE prices",
    "swap": f"ALTER TABLE prices RENAME TO old_prices; {CREATE_PRICES}",
    "default": "ALTER TABLE prices ALTER currency SET DEFAULT 'EUR'",
}


@pytest.mark.parametrize(
    ("migration", "is_lagging"),
    [*((name, True) for name in MIGRATIONS), pytest.param("swap", False, id="control")],
)
def test_load_uses_the_table_definition_of_the_node_in_its_dsn(
    start_cluster, tmp_path, migration, is_lagging
):
    """n2 misses a migration while it is down. The load starts once n2 is ready and `up`."""
    cluster = start_cluster(3)
    for index in range(3):
        config_path, _ = get_node_paths(cluster, index)
        config_path.write_text("region_link_mbit_per_second = 20\n" + config_path.read_text())
    cluster.restart_nodes()
    cluster.create_roles("loader")
    cluster.run_statements(CREATE_PRICES, "CREATE TABLE sales (id int PRIMARY KEY, receipt text)")
    path = tmp_path / "prices.csv"
    path.write_text("id,label\n" + "".join(f"{id},{'x' * 50}\n" for id in range(ROW_COUNT)))

    cluster.kill_nodes(2)
    connection = connect_with_token(cluster, 0)
    for start in range(0, 1_000_000, 50_000):
        connection.execute(
            "INSERT INTO sales SELECT id, md5(id::text) || md5((-id)::text)"
            f" FROM generate_series({start}, {start + 49_999}) id"
        )
    connection.execute(MIGRATIONS[migration])
    connection.execute("CALL rumordb.wait_until_visible()")
    cluster.start_nodes()
    wait_until(lambda: is_ready(cluster.nodes[2]) and count_nodes(cluster, 0, "up") == 3)
    time.sleep(3)
    query = "SELECT missing_commits > 0 FROM system.replication WHERE node = 'n2'"
    wait_until(lambda: fetch_rows(connection, query) == [(is_lagging,)], 90)

    dsn = make_conninfo(cluster.nodes[0]["dsn"], user="loader", password=ROLE_PASSWORD)
    result = run_rumordb("load", "--dsn", dsn, "--table", "prices", "--connections", 3, path)
    query = "SELECT currency, count(*) FROM prices GROUP BY currency"
    expected_rows = [("EUR" if migration == "default" else "FIM", ROW_COUNT)]
    rows = poll_until(lambda: fetch_rows(connection, query), expected_rows, 20)
    conflicts = fetch_rows(connection, "SELECT kind, count(*) FROM system.conflicts GROUP BY kind")
    assert rows == expected_rows, (result.stdout, result.stderr, conflicts)
