"""The cost of finding the table of a load in a large catalog."""

from support.cluster import fetch_rows
from support.loading import load_file

TABLE_COUNT = 4000
TABLES_PER_TRANSACTION = 100
CATALOG_SCAN_COUNT = 8


def measure_cpu_seconds(cluster, action):
    initial_cpu_seconds = cluster.get_cpu_seconds()
    action()
    return cluster.get_cpu_seconds() - initial_cpu_seconds


def test_load_of_one_row_costs_only_a_few_scans_of_the_catalog(start_cluster, tmp_path):
    cluster, path = start_cluster(1, memory_mib=1024), tmp_path / "row.csv"
    statements = [f"CREATE TABLE t{index} (id int PRIMARY KEY)" for index in range(TABLE_COUNT)]
    cluster.run_statements(
        *(
            ";".join(statements[start : start + TABLES_PER_TRANSACTION])
            for start in range(0, TABLE_COUNT, TABLES_PER_TRANSACTION)
        )
    )
    path.write_text("id\n1\n")
    connection = cluster.connect()

    def scan_catalog():
        for _ in range(CATALOG_SCAN_COUNT):
            fetch_rows(connection, "SELECT * FROM pg_class")
            fetch_rows(connection, "SELECT * FROM system.columns")

    scan_seconds = measure_cpu_seconds(cluster, scan_catalog)
    load_seconds = measure_cpu_seconds(
        cluster, lambda: load_file(cluster, "t0", path).check_returncode()
    )
    assert load_seconds < scan_seconds
