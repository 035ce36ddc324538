"""Reloads during a rolling upgrade from $PREVIOUS_RUMORDB, and loads during a region cut."""

import subprocess

import pytest
from conftest import fetch_rows, run_rumordb, wait_until
from test_membership import connect_with_token, count_nodes
from test_upgrade import start_previous_cluster, upgrade_nodes

CREATE_PRICES = "CREATE TABLE {name} (id int PRIMARY KEY, run_number int)"
RELOAD_SCRIPTS = {
    "drop": (
        f"DROP TABLE IF EXISTS prices; {CREATE_PRICES.format(name='prices')};"
        " INSERT INTO prices VALUES (1, {run_number})"
    ),
    "swap": (
        f"{CREATE_PRICES.format(name='staging')};"
        " INSERT INTO staging VALUES (1, {run_number});"
        " DROP TABLE prices; ALTER TABLE staging RENAME TO prices"
    ),
    "truncate": "TRUNCATE prices; INSERT INTO prices VALUES (1, {run_number})",
}
# docs/loading.md gives a load 40 s for rows that a partition hides.
LOAD_TIMEOUT_SECONDS = 48


@pytest.mark.upgrade
@pytest.mark.parametrize(
    ("script_name", "node_indexes"),
    [
        pytest.param("drop", (0, 1), id="drop"),
        pytest.param("swap", (0, 1), id="swap"),
        pytest.param("drop", (1, 0), id="control_drop_order"),
        pytest.param("swap", (1, 0), id="control_swap_order"),
        pytest.param("truncate", (0, 1), id="control_truncate"),
    ],
)
def test_later_reload_applies_after_an_upgrade(start_cluster, script_name, node_indexes):
    """Only n0 is upgraded while the script runs at each of `node_indexes`. An insert follows the second run."""
    cluster = start_previous_cluster(start_cluster, CREATE_PRICES.format(name="prices"))
    upgrade_nodes(cluster, 0)
    for run_number, index in enumerate(node_indexes, start=1):
        writer = connect_with_token(cluster, index)
        writer.execute(RELOAD_SCRIPTS[script_name].format(run_number=run_number))
    writer.execute("INSERT INTO prices VALUES (2, 2)")
    upgrade_nodes(cluster, 1, 2)
    reader = connect_with_token(cluster, 2)
    # The rows of the losing run are conflicts once the cut holds both runs.
    wait_until(
        lambda: fetch_rows(reader, "SELECT 1 FROM system.conflicts WHERE kind = 'dropped_table'"),
        description="the cut holds both runs",
    )
    inserted_row_query = (
        "SELECT 1 FROM prices WHERE id = 2 UNION ALL "
        """SELECT 1 FROM system.conflicts WHERE lost_values ~ '"id": ?2'"""
    )
    wait_until(
        lambda: fetch_rows(reader, inserted_row_query), description="the cut holds the insert"
    )
    assert fetch_rows(reader, "SELECT * FROM prices ORDER BY id") == [(1, 2), (2, 2)]


@pytest.mark.parametrize(
    "has_deferred_write", [pytest.param(True, id="deferred"), pytest.param(False, id="control")]
)
def test_load_ends_during_a_region_cut(start_cluster, tmp_path, has_deferred_write):
    """The role of the load has created its tables at n0, whose region is cut off before the load starts."""
    cluster, path = start_cluster(6, memory_mib=256), tmp_path / "prices.csv"
    path.write_text("id,run_number\n1,1\n")
    cluster.run_statements(CREATE_PRICES.format(name="prices"), "CREATE TABLE jobs (name text)")
    cluster.run_command("partition", cluster.nodes[0]["region"])
    wait_until(lambda: count_nodes(cluster, 1, "down") == 2)
    if has_deferred_write:
        cluster.connect(1).execute("INSERT INTO jobs VALUES ('load prices')")
    arguments = ["load", "--dsn", cluster.nodes[1]["dsn"], "--table", "prices", path]
    try:
        result = run_rumordb(*arguments, check=False, timeout_seconds=LOAD_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired as error:
        pytest.fail(f"the load has not ended after {LOAD_TIMEOUT_SECONDS} s: {error.stderr}")
    if result.returncode == 0:
        assert fetch_rows(connect_with_token(cluster, 2), "TABLE prices") == [(1, 1)]
    else:
        assert has_deferred_write and "58R01" in result.stderr, result.stderr
