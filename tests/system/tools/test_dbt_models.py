"""Snapshots and large incremental models of dbt."""

import json
import os
import subprocess

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value
from support.programs import (
    find_program,
)


def run_dbt_build(project_directory, dsn, files):
    """Write `files`, a dict of paths and texts, run `dbt build` in the schema public, and return its CompletedProcess."""
    program = os.environ.get("DBT") or find_program("dbt")
    parameters = {"password": "", **psycopg.conninfo.conninfo_to_dict(dsn)}
    output = {
        **parameters,
        "port": int(parameters["port"]),
        "type": "postgres",
        "schema": "public",
        "threads": 1,
    }
    project = {
        "name": "retail",
        "profile": "retail",
        "flags": {"send_anonymous_usage_stats": False, "version_check": False},
    }
    files = {
        "dbt_project.yml": json.dumps(project),
        "profiles.yml": json.dumps({"retail": {"outputs": {"default": output}}}),
        **files,
    }
    for name, text in files.items():
        (project_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (project_directory / name).write_text(text)
    return subprocess.run(
        [program, "build", "--no-use-colors"],
        cwd=project_directory,
        env={**os.environ, "DO_NOT_TRACK": "1"},
        capture_output=True,
        text=True,
        timeout=170,
        check=False,
    )


def check_snapshot_of_unchanged_rows(dsn, project_directory, expression):
    connection = psycopg.connect(dsn, autocommit=True)
    connection.execute(
        "CREATE TABLE items (id int PRIMARY KEY, pack_price numeric(8, 2), pack_size int)"
    )
    connection.execute("INSERT INTO items VALUES (1, 1.00, 3), (2, 2.00, 7), (3, 5.00, 6)")
    files = {
        "snapshots/price_history.sql": f"""{{% snapshot price_history %}}
        {{{{ config(unique_key='id', strategy='check', check_cols='all') }}}}
        SELECT id, {expression} AS unit_price FROM items
        {{% endsnapshot %}}"""
    }
    for _ in range(3):
        result = run_dbt_build(project_directory, dsn, files)
        assert result.returncode == 0, result.stdout
    version_counts = fetch_rows(
        connection, "SELECT id, count(*) FROM price_history GROUP BY id ORDER BY id"
    )
    assert version_counts == [(1, 1), (2, 1), (3, 1)]


@pytest.mark.xfail(strict=True, reason="the snapshot stores a rounded value")
def test_dbt_snapshot_of_unchanged_rows_adds_no_version(start_cluster, tmp_path):
    check_snapshot_of_unchanged_rows(
        start_cluster(1).nodes[0]["dsn"],
        tmp_path / "project",
        "pack_price / pack_size * 1.255 * 0.95",
    )


def test_dbt_snapshot_of_unchanged_rows_adds_no_version_control(start_cluster, tmp_path):
    check_snapshot_of_unchanged_rows(
        start_cluster(1).nodes[0]["dsn"], tmp_path / "project", "pack_price / pack_size * 1.255"
    )


def test_dbt_snapshot_of_unchanged_rows_adds_no_version_on_postgresql_control(
    postgres_dsn, tmp_path
):
    check_snapshot_of_unchanged_rows(
        postgres_dsn, tmp_path / "project", "pack_price / pack_size * 1.255 * 0.95"
    )


def check_incremental_model(start_cluster, project_directory, widens_column):
    cluster, row_count = start_cluster(), 700_000
    cluster.run_statements(f"""CREATE TABLE orders AS SELECT id, 1 AS version, 'card'::varchar(4) AS method,
        md5(id::text) || md5((id + 1)::text) || md5((id + 2)::text) || md5((id + 3)::text) AS note
        FROM generate_series(1, {row_count}) id""")
    files = {
        "models/payments.sql": """{{ config(materialized='incremental', unique_key='id') }}
        SELECT * FROM orders {% if is_incremental() %} WHERE version > (SELECT max(version) FROM {{ this }}) {% endif %}"""
    }
    result = run_dbt_build(project_directory, cluster.nodes[0]["dsn"], files)
    assert result.returncode == 0, result.stdout
    if widens_column:
        cluster.run_statements("ALTER TABLE orders ALTER method TYPE varchar(9)")
    cluster.run_statements("INSERT INTO orders VALUES (0, 2, 'cash', 'one new row')")
    result = run_dbt_build(project_directory, cluster.nodes[0]["dsn"], files)
    assert result.returncode == 0, result.stdout
    assert fetch_value(cluster.connect(), "SELECT count(*) FROM payments") == row_count + 1


def test_dbt_builds_a_large_incremental_model_after_a_column_change(start_cluster, tmp_path):
    check_incremental_model(start_cluster, tmp_path / "project", widens_column=True)


def test_dbt_builds_a_large_incremental_model_after_a_column_change_control(
    start_cluster, tmp_path
):
    check_incremental_model(start_cluster, tmp_path / "project", widens_column=False)
