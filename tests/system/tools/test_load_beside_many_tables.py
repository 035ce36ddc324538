"""The cost of finding the table of a load in a large catalog."""

from support.loading import load_file

MAX_CPU_SECONDS = 2
TABLES_PER_TRANSACTION = 100


def check_load_cpu_time(start_cluster, tmp_path, table_count):
    cluster = start_cluster(1, memory_mib=1024)
    statements = [f"CREATE TABLE t{index} (id int PRIMARY KEY)" for index in range(table_count)]
    cluster.run_statements(
        *(
            ";".join(statements[start : start + TABLES_PER_TRANSACTION])
            for start in range(0, table_count, TABLES_PER_TRANSACTION)
        )
    )
    path = tmp_path / "row.csv"
    path.write_text("id\n1\n")
    initial_cpu_seconds = cluster.get_cpu_seconds()
    load_file(cluster, "t0", path).check_returncode()
    assert cluster.get_cpu_seconds() - initial_cpu_seconds < MAX_CPU_SECONDS


def test_load_of_one_row_is_cheap_beside_many_tables(start_cluster, tmp_path):
    check_load_cpu_time(start_cluster, tmp_path, 3000)


def test_load_of_one_row_is_cheap_beside_many_tables_control(start_cluster, tmp_path):
    check_load_cpu_time(start_cluster, tmp_path, 100)
