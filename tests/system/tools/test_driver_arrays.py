"""Array columns through SQLAlchemy and ADBC."""

import adbc_driver_postgresql.dbapi as adbc
import pyarrow
import sqlalchemy
from support.cluster import fetch_value


def check_insert_into_reflected_table(start_cluster, column_type, value):
    cluster = start_cluster(1)
    cluster.run_statements(f"CREATE TABLE items (id int PRIMARY KEY, tags {column_type})")
    engine = sqlalchemy.create_engine(
        cluster.nodes[0]["dsn"].replace("postgresql://", "postgresql+psycopg://")
    )
    table = sqlalchemy.Table("items", sqlalchemy.MetaData(), autoload_with=engine)
    with engine.begin() as connection:
        connection.execute(table.insert().values(id=1, tags=value))
    engine.dispose()
    assert fetch_value(cluster.connect(), "SELECT tags FROM items") == value


def test_sqlalchemy_inserts_into_a_reflected_text_array(start_cluster):
    check_insert_into_reflected_table(start_cluster, "text[]", ["tea"])


def test_sqlalchemy_inserts_into_a_reflected_text_array_control(start_cluster):
    check_insert_into_reflected_table(start_cluster, "int[]", [7])


def check_adbc_ingestion(start_cluster, value):
    cluster = start_cluster(1)
    with adbc.connect(cluster.nodes[0]["dsn"]) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest("baskets", pyarrow.table({"item_ids": [value]}), mode="create")
        connection.commit()
    assert fetch_value(cluster.connect(), "SELECT item_ids FROM baskets") == value


def test_adbc_ingests_a_list_column(start_cluster):
    check_adbc_ingestion(start_cluster, [1, 2])


def test_adbc_ingests_a_list_column_control(start_cluster):
    check_adbc_ingestion(start_cluster, 1)
