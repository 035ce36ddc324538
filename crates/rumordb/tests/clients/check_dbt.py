"""Builds the project in `dbt/` as an analyst, changes its sources, builds it again and documents it."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg
from psycopg import sql

DBT = Path(sys.prefix) / "dbt/bin/dbt"
SETUP = """
    CREATE USER analyst PASSWORD {};
    CREATE ROLE reader;
    CREATE TABLE items (item_id int PRIMARY KEY, name text, price numeric(6, 2), updated_at timestamp);
    CREATE TABLE sales (sale_id int PRIMARY KEY, till int, store_id int, item_id int, quantity int, method varchar(4));
    INSERT INTO items VALUES (1, 'tea', 2.50, '2026-01-01'), (2, 'rye', 4, '2026-01-01'), (3, 'oat', 1, '2026-01-01');
    INSERT INTO sales VALUES (1, 7, 1, 1, 2, 'card'), (2, 7, 2, 2, 1, 'cash');
    GRANT SELECT ON items, sales TO analyst;
    GRANT CREATE ON DATABASE rumordb TO analyst
"""
CHANGES = """
    ALTER TABLE sales DROP till, ADD coupon text, ALTER method TYPE varchar(9);
    UPDATE sales SET quantity = 3 WHERE sale_id = 2;
    INSERT INTO sales VALUES (3, 2, 1, 1, 'gift card', 'spring');
    UPDATE items SET price = 3, updated_at = '2026-02-01' WHERE item_id = 1;
    DELETE FROM items WHERE item_id = 3
"""
QUERIES = (
    "SELECT * FROM analytics.region_revenue ORDER BY 1",
    "SELECT * FROM analytics.best_region",
    "SELECT * FROM analytics.payments ORDER BY 1",
    "SELECT item_id, price, dbt_valid_to IS NULL FROM analytics_history.item_history ORDER BY 1, 2",
    "SELECT * FROM analytics.item_versions ORDER BY 1, 3",
    "SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'analytics' ORDER BY 1",
    "SELECT relacl::text FROM pg_class WHERE relname = 'region_revenue'",
)


def run_dbt(project_directory: str, *arguments: str) -> None:
    subprocess.run([DBT, *arguments], cwd=project_directory, stdout=sys.stderr, check=True)


with (
    psycopg.connect(autocommit=True) as connection,
    tempfile.TemporaryDirectory() as project_directory,
):
    shutil.copytree("dbt", project_directory, dirs_exist_ok=True)
    for statements in (SETUP, CHANGES):
        connection.execute(sql.SQL(statements).format(os.environ["PGPASSWORD"]))
        run_dbt(project_directory, "build")
        with psycopg.connect(user="analyst") as analyst:
            for query in QUERIES:
                print(analyst.execute(query).fetchall())
    run_dbt(project_directory, "docs", "generate")
    catalog = json.loads(Path(project_directory, "target/catalog.json").read_text())
    for name, node in sorted({**catalog["nodes"], **catalog["sources"]}.items()):
        columns = [
            (column["name"], column["type"].split("(")[0], column["comment"])
            for column in node["columns"].values()
        ]
        print(name, node["metadata"], columns)
