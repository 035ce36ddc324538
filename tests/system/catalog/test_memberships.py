"""Role membership, `SET ROLE` and default privileges, beside other sessions and network partitions."""

import subprocess

import psycopg
import pytest
from psycopg.errors import InsufficientPrivilege
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, get_dsn, wait_until
from support.connections import connect_with_token
from support.loading import back_up_and_restore
from support.node_states import count_nodes

SETUP = [
    "CREATE TABLE sales (id int PRIMARY KEY, store_id int, amount int)",
    "INSERT INTO sales SELECT id, id % 7, 1 FROM generate_series(1, 5000) AS id",
    "CREATE ROLE readers",
    "CREATE ROLE analysts IN ROLE readers",
    f"CREATE USER anna PASSWORD '{ROLE_PASSWORD}' IN ROLE analysts",
    "GRANT SELECT ON sales TO readers",
]
CONFLICT_QUERY = """SELECT lost_values::jsonb ->> 'role', lost_values::jsonb ->> 'statement'
    FROM system.conflicts WHERE kind = 'concurrent_role_change' ORDER BY 1, 2"""


def read_output(*arguments):
    return subprocess.check_output(arguments, text=True)


def can_read(connection, table_name):
    try:
        connection.execute(f"SELECT count(*) FROM {table_name}")
    except (InsufficientPrivilege, psycopg.errors.UndefinedTable):
        return False
    return True


def run_during_partition(cluster, majority_statements, minority_statements):
    """Run the statements at n0 and at the cut-off n2, heal, and return a superuser's connection that sees both."""
    connections = [connect_with_token(cluster, index) for index in (0, 2)]
    cluster.partition_nodes(2)
    wait_until(lambda: count_nodes(cluster, 0, "down") == 1)
    for connection, statements in zip(
        connections, [majority_statements, minority_statements], strict=True
    ):
        connection.execute("; ".join(statements))
    cluster.heal_partition()
    wait_until(lambda: all(count_nodes(cluster, index, "up") == 3 for index in range(3)), 60)
    for connection in connections:
        connection.execute("CALL rumordb.wait_until_visible()")
    token = fetch_value(connections[1], "SHOW rumordb.session_token")
    connections[0].execute("SELECT set_config('rumordb.session_token', %s, false)", [token])
    return connections[0]


@pytest.mark.parametrize("current_role", ["none", "readers"])
@pytest.mark.parametrize("removal", ["REVOKE readers FROM analysts", "DROP ROLE analysts"])
def test_removal_of_a_membership_ends_each_kind_of_read(start_cluster, current_role, removal):
    cluster = start_cluster(1)
    cluster.run_statements(
        *SETUP,
        "CREATE VIEW totals AS SELECT sum(amount) FROM sales",
        "ALTER VIEW totals OWNER TO anna",
        "GRANT SELECT ON totals TO PUBLIC",
    )
    anna = cluster.connect(role="anna")
    anna.execute(f"SET ROLE {current_role}; SET rumordb.partial_aggregates = always")
    queries = [
        "SELECT store_id, sum(amount) FROM sales GROUP BY 1",
        "SELECT amount FROM sales WHERE id = 3",
        "SELECT count(*) FROM rumordb.changes('sales', '')",
        "SELECT * FROM totals",
    ]
    for query in queries * 3:
        assert anna.execute(query, prepare=True).fetchall()
    anna.execute("DECLARE sales_cursor CURSOR WITH HOLD FOR SELECT * FROM sales")
    cluster.run_statements(removal)
    for query in queries:
        with pytest.raises(InsufficientPrivilege):
            anna.execute(query, prepare=True)
    with pytest.raises(InsufficientPrivilege), anna.cursor().copy("COPY sales TO STDOUT") as copy:
        copy.read()
    anna.execute("RESET ROLE")
    for statement in ["FETCH 1 FROM sales_cursor", "SET ROLE readers"]:
        with pytest.raises(InsufficientPrivilege):
            anna.execute(statement)


def test_assumed_superuser_ends_with_its_membership_and_with_a_pool_reset(start_cluster):
    cluster = start_cluster(1)
    cluster.run_statements(*SETUP, "CREATE ROLE administrators SUPERUSER ROLE anna")
    anna = cluster.connect(role="anna")
    for reset in ["DISCARD ALL", "SET SESSION AUTHORIZATION DEFAULT"]:
        assert not can_read(anna, "system.conflicts")
        anna.execute("SET ROLE administrators")
        assert can_read(anna, "system.conflicts")
        anna.execute(reset)
    anna.execute("SET ROLE administrators")
    cluster.run_statements("REVOKE administrators FROM anna")
    with pytest.raises(InsufficientPrivilege, match="SET ROLE NONE"):
        anna.execute("GRANT administrators TO anna")


def test_role_of_a_new_connection(start_cluster):
    cluster = start_cluster(1)
    cluster.run_statements(*SETUP, "ALTER ROLE anna SET role = analysts")
    query = "SELECT current_user, session_user"
    anna = cluster.connect(role="anna")
    anna.execute("SET ROLE NONE; RESET ROLE")
    assert fetch_rows(anna, query) == [("analysts", "anna")]
    assert fetch_rows(cluster.connect(role="anna", options="-c role=readers"), query) == [
        ("readers", "anna")
    ]
    cluster.run_statements("REVOKE analysts FROM anna")
    assert fetch_rows(cluster.connect(role="anna"), query) == [("anna", "anna")]
    with pytest.raises(psycopg.OperationalError, match="permission denied to set role"):
        cluster.connect(role="anna", options="-c role=readers")


def test_concurrent_revocations_win(start_cluster):
    cluster = start_cluster(3)
    cluster.run_statements(
        *SETUP,
        f"CREATE USER ben PASSWORD '{ROLE_PASSWORD}'",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ben",
        "CREATE TABLE earlier (id int)",
    )
    administrator = run_during_partition(
        cluster,
        ["REVOKE analysts FROM anna", "ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM ben"],
        ["GRANT analysts TO anna", "CREATE TABLE concurrent (id int)"],
    )
    for index in range(3):
        assert not can_read(cluster.connect(index, role="anna"), "sales")
        ben = cluster.connect(index, role="ben")
        assert can_read(ben, "earlier")
        with pytest.raises(InsufficientPrivilege):
            ben.execute("SELECT * FROM concurrent")
    expected = [("anna", "GRANT analysts"), ("ben", "GRANT SELECT ON concurrent")]
    assert fetch_rows(administrator, CONFLICT_QUERY) == expected
    administrator.execute(
        "GRANT analysts TO anna; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ben; CREATE TABLE later (id int)"
    )
    cluster.restart_nodes()
    ben = cluster.connect(role="ben")
    assert [can_read(ben, name) for name in ["earlier", "concurrent", "later"]] == [
        True,
        False,
        True,
    ]
    assert can_read(cluster.connect(role="anna"), "sales")


def test_concurrent_cycle_is_listed_and_survives_a_backup(start_cluster, tmp_path):
    cluster, target = start_cluster(3), start_cluster(1)
    cluster.run_statements(
        *SETUP,
        "CREATE ROLE buyers NOINHERIT",
        "CREATE SCHEMA reports",
        "ALTER DEFAULT PRIVILEGES FOR ROLE analysts IN SCHEMA reports GRANT SELECT ON TABLES TO PUBLIC",
        "ALTER DEFAULT PRIVILEGES GRANT INSERT ON TABLES TO buyers",
        "ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO buyers",
    )
    administrator = run_during_partition(
        cluster, ["GRANT buyers TO readers"], ["GRANT readers TO buyers"]
    )
    assert fetch_rows(administrator, CONFLICT_QUERY) == [
        ("buyers", "GRANT readers, which is part of a cycle"),
        ("readers", "GRANT buyers, which is part of a cycle"),
    ]
    assert can_read(cluster.connect(2, role="anna"), "sales")
    back_up_and_restore(cluster, target, tmp_path / "backup")
    for command in [r"\du", r"\ddp", r"\dp", r"\dn+"]:
        outputs = [
            read_output("psql", get_dsn(each), "-XAc", command) for each in (cluster, target)
        ]
        assert outputs[0] == outputs[1]
    assert "No inheritance" in read_output("psql", get_dsn(target), "-XAc", r"\du")
    statement = (
        "ALTER DEFAULT PRIVILEGES FOR ROLE analysts IN SCHEMA reports GRANT SELECT ON TABLES"
    )
    assert statement in read_output("pg_dump", "--schema-only", get_dsn(target))
    administrator.execute("REVOKE buyers FROM readers")
    assert fetch_rows(administrator, CONFLICT_QUERY) == []
