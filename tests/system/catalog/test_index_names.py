"""Generated names of indexes."""

from support.cluster import fetch_value

SALES_TABLE = """CREATE TABLE sales (store_id int, sale_id int, amount numeric(10, 2), pickup_store_id int,
    sold_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (store_id, sale_id))"""


ROTATION = [
    "ALTER TABLE sales RENAME TO sales_archive",
    "CREATE TABLE sales (LIKE sales_archive INCLUDING ALL)",
    "GRANT INSERT ON sales TO store_1",
]


def check_index_after_rotation(start_cluster, index_name):
    connection = start_cluster(thread_count=1).connect()
    for statement in [SALES_TABLE, "CREATE INDEX ON sales (sale_id)", ROTATION[0], SALES_TABLE]:
        connection.execute(statement)
    connection.execute(f"CREATE INDEX {index_name} ON sales (sale_id)")
    assert (
        fetch_value(connection, "SELECT count(*) FROM pg_indexes WHERE indexdef LIKE '%(sale_id)'")
        == 2
    )


def test_unnamed_index_gets_a_free_name(start_cluster):
    check_index_after_rotation(start_cluster, "")


def test_unnamed_index_gets_a_free_name_control(start_cluster):
    check_index_after_rotation(start_cluster, "second_index")
