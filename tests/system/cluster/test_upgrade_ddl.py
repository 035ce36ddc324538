"""DDL before and during a rolling upgrade."""

import time

import pytest
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from support.conflicts import fetch_lost_values
from support.connections import connect_with_token, run_until_visible
from support.datasets import CREATE_NAMED_PRICES
from support.network_faults import connect_across_partition, heal_partition
from support.node_states import wait_for_equal_digests
from support.renames import (
    ARCHIVE_OLD_ORDERS,
    DROP_OLD_ORDERS,
    FILLED_ROTATION_SETUP,
    LATE_ROW_CONFLICTS,
    PUBLICATION,
    ROTATION,
    STAGING_SETUP,
)
from support.upgrades import (
    COMMIT_629D09A,
    RELEASE_0_2,
    assert_rows_at_all_nodes,
    start_previous_cluster,
    upgrade_nodes,
    use_previous_release,
)

CREATE_EVENTS = "CREATE TABLE events (id int PRIMARY KEY, day date NOT NULL)"
POLICY = "(retention_column = day, retention_period = '1 year')"
CREATE_PRICES = "CREATE TABLE prices (run_number int)"
RELOAD_SCRIPTS = {
    "drop": (
        f"DROP TABLE IF EXISTS prices; {CREATE_NAMED_PRICES.format(name='prices')};"
        " INSERT INTO prices VALUES (1, {run_number})"
    ),
    "swap": (
        f"{CREATE_NAMED_PRICES.format(name='staging')};"
        " INSERT INTO staging VALUES (1, {run_number});"
        " DROP TABLE prices; ALTER TABLE staging RENAME TO prices"
    ),
    "truncate": "TRUNCATE prices; INSERT INTO prices VALUES (1, {run_number})",
}
SELECT_POLICY = "SELECT reloptions FROM pg_class WHERE relname = 'events'"


@pytest.mark.upgrade
@pytest.mark.parametrize("policy_index", [0, 1], ids=["upgraded", "older"])
def test_creation_without_a_policy_keeps_its_rows_during_an_upgrade(start_cluster, policy_index):
    """Only n0 is upgraded. The node `policy_index` creates the table with a policy, and the other without."""
    cluster = start_previous_cluster(start_cluster, release=RELEASE_0_2)
    upgrade_nodes(cluster, 0)
    connect_with_token(cluster, policy_index).execute(f"{CREATE_EVENTS} WITH {POLICY}")
    writer = connect_with_token(cluster, 1 - policy_index)
    writer.execute(CREATE_EVENTS)
    writer.execute("INSERT INTO events VALUES (1, '2000-01-01')")
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(
        cluster, "SELECT kind FROM system.conflicts", [("concurrent_alteration",)]
    )
    assert_rows_at_all_nodes(
        cluster, "SELECT reloptions FROM pg_class WHERE relname = 'events'", [(None,)]
    )
    assert_rows_at_all_nodes(cluster, "SELECT id FROM events", [(1,)])


@pytest.mark.upgrade
@pytest.mark.parametrize("node_indexes", [(0, 1), (1, 0)], ids=["older_last", "upgraded_last"])
def test_later_reload_in_separate_commits_applies_after_an_upgrade(start_cluster, node_indexes):
    """Only n0 is upgraded while the script runs at each of `node_indexes`."""
    cluster = start_previous_cluster(start_cluster, CREATE_PRICES, release=RELEASE_0_2)
    upgrade_nodes(cluster, 0)
    for run_number, index in enumerate(node_indexes, start=1):
        writer = connect_with_token(cluster, index)
        writer.execute("DROP TABLE prices")
        writer.execute(CREATE_PRICES)
        writer.execute(f"INSERT INTO prices VALUES ({run_number})")
    upgrade_nodes(cluster, 1, 2)
    query = """SELECT kind, lost_values LIKE '{"run_number": 1,%' FROM system.conflicts"""
    assert_rows_at_all_nodes(cluster, query, [("dropped_table", True)])
    cluster.run_statements("INSERT INTO prices VALUES (3)")
    cluster.restart_nodes()
    assert_rows_at_all_nodes(cluster, "TABLE prices ORDER BY 1", [(2,), (3,)])
    cluster.run_statements("TRUNCATE prices", "INSERT INTO prices VALUES (4)")
    assert_rows_at_all_nodes(cluster, "TABLE prices", [(4,)])


@pytest.mark.upgrade
def test_later_first_load_at_an_older_node_applies_after_an_upgrade(start_cluster):
    """The `DROP` finds no table, so the commit of the older node equals a plain creation."""
    cluster = start_previous_cluster(start_cluster, release=RELEASE_0_2)
    upgrade_nodes(cluster, 0)
    for index in (0, 1):
        connect_with_token(cluster, index).execute(
            f"DROP TABLE IF EXISTS prices; {CREATE_PRICES}; INSERT INTO prices VALUES ({index})"
        )
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(cluster, "SELECT kind FROM system.conflicts", [("dropped_table",)])
    assert fetch_rows(cluster.connect(), "TABLE prices") == [(1,)]


@pytest.mark.upgrade
def test_definition_of_an_earlier_view_has_its_permuted_column_list(start_cluster):
    views = {
        "single": "(cost, price) AS SELECT * FROM items",
        "joined": "(rebate, price, cost) AS SELECT * FROM items, rebates",
        "plain": "AS SELECT * FROM items",
    }
    with use_previous_release(COMMIT_629D09A):
        cluster = start_cluster(node_count=1)
        cluster.run_statements(
            "CREATE TABLE items (price int, cost int); CREATE TABLE rebates (rebate int)",
            "INSERT INTO items VALUES (3, 2); INSERT INTO rebates VALUES (1)",
            *(f"CREATE VIEW {name} {definition}" for name, definition in views.items()),
        )
    cluster.restart_nodes()
    connection = cluster.connect()
    for name in views:
        definition = fetch_value(connection, f"SELECT pg_get_viewdef('{name}'::regclass)")
        connection.execute(f"CREATE VIEW copy_{name} AS {definition}")
        query = "SELECT price, cost FROM {}"
        assert fetch_rows(connection, query.format(f"copy_{name}")) == fetch_rows(
            connection, query.format(name)
        )
    assert definition == " SELECT * FROM items;"


@pytest.mark.upgrade
@pytest.mark.parametrize(
    "removal", ["DROP VIEW report", "ALTER VIEW report RENAME TO unused"], ids=["drop", "rename"]
)
def test_upgrade_keeps_the_grants_of_a_losing_replacement_of_a_view(start_cluster, removal):
    cluster = start_previous_cluster(
        start_cluster, "CREATE VIEW report AS SELECT 0 AS x", node_count=1, release=COMMIT_629D09A
    )
    first, second = connect_with_token(cluster, 0), connect_with_token(cluster, 0)
    first.execute("BEGIN; CREATE OR REPLACE VIEW report AS SELECT 1 AS x")
    second.execute("CREATE OR REPLACE VIEW report AS SELECT 2 AS x")
    first.execute("COMMIT")
    loser = fetch_value(first, "SELECT viewname FROM pg_views WHERE viewname ~ '_conflict_'")
    first.execute(f"{removal}; ALTER VIEW {loser} RENAME TO report")
    first.execute(f"CREATE USER analyst PASSWORD '{ROLE_PASSWORD}'")
    first.execute("GRANT SELECT ON report TO analyst; CREATE VIEW summary AS TABLE report")
    summary_rows = fetch_rows(first, "TABLE summary")
    cluster.restart_nodes()
    assert fetch_rows(cluster.connect(), "TABLE summary") == summary_rows
    assert fetch_rows(cluster.connect(role="analyst"), "TABLE report") == [(2,)]


@pytest.mark.upgrade
@pytest.mark.parametrize(
    "node_order", [(0, 1), (1, 0)], ids=["previous_release_last", "upgraded_node_last"]
)
def test_later_reload_wins_during_an_upgrade(start_cluster, node_order):
    """Only node 0 is upgraded. A table is truncated and reloaded at the nodes of `node_order`."""
    with use_previous_release(RELEASE_0_2):
        cluster = start_cluster()
        cluster.run_statements("CREATE TABLE prices (version int PRIMARY KEY)")
    cluster.restart_nodes(0)
    time.sleep(5)
    for version, index in enumerate(node_order):
        cluster.connect(index).execute(
            f"BEGIN; TRUNCATE prices; INSERT INTO prices VALUES ({version}); COMMIT"
        )
        time.sleep(1)
    cluster.restart_nodes(1)
    cluster.restart_nodes(2)
    time.sleep(5)
    assert fetch_rows(cluster.connect(), "SELECT version FROM prices") == [(1,)]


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
    cluster = start_previous_cluster(
        start_cluster, CREATE_NAMED_PRICES.format(name="prices"), release=RELEASE_0_2
    )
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


@pytest.mark.xfail_cases("one_policy", reason="a known issue")
@pytest.mark.upgrade
@pytest.mark.parametrize("has_policy", [False, True], ids=["one_policy", "control"])
def test_upgrade_keeps_the_policy_of_equal_concurrent_creations(start_cluster, has_policy):
    creation = "CREATE TABLE IF NOT EXISTS events (id int PRIMARY KEY, at timestamptz NOT NULL)"
    policy = "(retention_column = at, retention_period = '1 year')"
    query = "SELECT reloptions FROM pg_class WHERE relname = 'events'"
    with use_previous_release(COMMIT_629D09A):
        cluster, first, second = connect_across_partition(start_cluster, "SELECT 1")
        first.execute(f"{creation} WITH {policy}")
        second.execute(f"{creation} WITH {policy}" if has_policy else creation)
        heal_partition(cluster, first, second)
    run_until_visible(first, "TABLE events")
    options = fetch_value(first, query)
    assert options
    cluster.restart_nodes()
    assert fetch_value(cluster.connect(), query) == options


@pytest.mark.upgrade
@pytest.mark.parametrize("is_cut_off", [True, False], ids=["cut_off", "control"])
def test_table_without_a_policy_keeps_its_rows_after_an_upgrade(start_cluster, is_cut_off):
    """A node that is upgraded while it is cut off does not know the versions of its peers."""
    cluster = start_previous_cluster(start_cluster, release=RELEASE_0_2)
    if is_cut_off:
        cluster.partition_nodes(0)
        cluster.restart_nodes(0)
    else:
        upgrade_nodes(cluster, 0)
    connect_with_token(cluster, 1).execute(f"{CREATE_EVENTS} WITH {POLICY}")
    writer = connect_with_token(cluster, 0)
    writer.execute(CREATE_EVENTS)
    writer.execute("INSERT INTO events VALUES (1, '2000-01-01')")
    cluster.heal_partition()
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(
        cluster, "SELECT kind FROM system.conflicts", [("concurrent_alteration",)]
    )
    assert_rows_at_all_nodes(cluster, SELECT_POLICY, [(None,)])
    assert_rows_at_all_nodes(cluster, "SELECT id FROM events", [(1,)])


@pytest.mark.upgrade
@pytest.mark.parametrize("renaming_index", [1, 0], ids=["older_rename", "control"])
def test_row_from_before_a_rename_during_an_upgrade_is_listed(start_cluster, renaming_index):
    """Only n0 is upgraded, so the writer and the job cannot see each other."""
    cluster = start_previous_cluster(start_cluster, FILLED_ROTATION_SETUP, release=RELEASE_0_2)
    upgrade_nodes(cluster, 0)
    writer = connect_with_token(cluster, 1 - renaming_index)
    job = connect_with_token(cluster, renaming_index)
    writer.execute("INSERT INTO orders VALUES (2)")
    job.execute(ROTATION)
    job.execute(ARCHIVE_OLD_ORDERS)
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(cluster, "TABLE old_orders ORDER BY 1", [(1,), (2,)])
    assert_rows_at_all_nodes(cluster, "TABLE archive", [(1,)])
    cleanup = connect_with_token(cluster, 0)
    cleanup.execute(DROP_OLD_ORDERS)
    assert fetch_lost_values(cleanup) == LATE_ROW_CONFLICTS


@pytest.mark.upgrade
@pytest.mark.parametrize("has_drop", [True, False], ids=["unrelated_drop", "control"])
def test_plain_creation_at_an_older_node_keeps_a_load(start_cluster, has_drop):
    cluster = start_previous_cluster(
        start_cluster, "CREATE TABLE scratch (id int)", release=RELEASE_0_2
    )
    upgrade_nodes(cluster, 0)
    definition = "prices (id int PRIMARY KEY)"
    connect_with_token(cluster, 0).execute(
        f"DROP TABLE IF EXISTS prices; CREATE TABLE {definition}; INSERT INTO prices VALUES (1)"
    )
    older = connect_with_token(cluster, 1)
    if has_drop:
        older.execute("DROP TABLE scratch")
    older.execute(f"CREATE TABLE IF NOT EXISTS {definition}")
    older.execute("INSERT INTO prices VALUES (2)")
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(
        cluster,
        "SELECT count(*) + (SELECT count(*) FROM system.conflicts) FROM prices",
        [(2,)],
    )
    assert (1,) in fetch_rows(connect_with_token(cluster, 0), "TABLE prices")


@pytest.mark.upgrade
@pytest.mark.parametrize("altering_index", [1, 0], ids=["older", "control"])
def test_policy_after_equal_creations_survives_an_upgrade(start_cluster, altering_index):
    cluster = start_previous_cluster(start_cluster, release=RELEASE_0_2)
    upgrade_nodes(cluster, 0)
    for index in (0, 1):
        connection = connect_with_token(cluster, index)
        connection.execute(CREATE_EVENTS)
        if index == altering_index:
            connection.execute(f"ALTER TABLE events SET {POLICY}")
        connection.execute(f"INSERT INTO events VALUES ({index}, current_date)")
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(cluster, "SELECT count(*) FROM events", [(2,)])
    assert fetch_value(connect_with_token(cluster, 0), SELECT_POLICY) is not None


@pytest.mark.upgrade
@pytest.mark.parametrize("index", [0, 1], ids=["upgraded", "older"])
def test_table_copies_during_an_upgrade_leave_equal_replicas(start_cluster, index):
    cluster = start_previous_cluster(
        start_cluster,
        f"CREATE TABLE events (id int PRIMARY KEY, day date NOT NULL, note text) WITH {POLICY}",
        "INSERT INTO events SELECT id, current_date - 999 * (id = 1)::int FROM generate_series(1, 5001) id",
    )
    query = "SELECT count(*), min(id) FROM events"
    assert_rows_at_all_nodes(cluster, query, [(5000, 2)])
    upgrade_nodes(cluster, 0)
    connection = connect_with_token(cluster, index)
    run_until_visible(connection, "UPDATE events SET note = repeat('x', 8192) || id")
    run_until_visible(connection, "ALTER TABLE events ALTER id TYPE bigint")
    wait_for_equal_digests(connection)
    assert_rows_at_all_nodes(cluster, query, [(5000, 2)])
    upgrade_nodes(cluster, 1, 2)
    assert_rows_at_all_nodes(cluster, query, [(5000, 2)])
    assert_rows_at_all_nodes(cluster, "TABLE system.conflicts", [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="release 0.2.0 lists no late write")
@pytest.mark.upgrade
def test_deletion_at_an_older_node_lists_concurrently_published_rows(start_cluster):
    """Only n0 is upgraded, so the publication and the deletion cannot see each other."""
    cluster = start_previous_cluster(start_cluster, STAGING_SETUP, release=RELEASE_0_2)
    upgrade_nodes(cluster, 0)
    connect_with_token(cluster, 0).execute(PUBLICATION)
    connect_with_token(cluster, 1).execute("DELETE FROM staging")
    upgrade_nodes(cluster, 1, 2)
    reader = connect_with_token(cluster, 0)
    wait_for_equal_digests(reader)
    is_listed = ("late_write", {"cents": 200}) in fetch_lost_values(reader)
    assert is_listed or fetch_rows(reader, "TABLE prices") == [(200,)]
