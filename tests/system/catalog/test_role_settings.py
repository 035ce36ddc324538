"""`ALTER ROLE ... SET`, `CONNECTION LIMIT`, and the memory limit of a role."""

import psycopg
import pytest
from psycopg import errors
from support.cluster import ROLE_PASSWORD, fetch_rows, fetch_value, wait_until
from support.loading import back_up_and_restore

CREATE_ANALYST = f"CREATE USER analyst PASSWORD '{ROLE_PASSWORD}'"
ROLE_QUERY = "SELECT rolconnlimit, rolconfig FROM pg_roles WHERE rolname = 'analyst'"


def test_defaults_of_a_role_apply_at_each_node_below_those_of_the_client(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(
        CREATE_ANALYST,
        "CREATE TABLE sales (id int PRIMARY KEY); GRANT ALL ON sales TO analyst",
        "ALTER ROLE analyst SET statement_timeout = 90000",
        "ALTER USER analyst SET rumordb.max_staleness TO '30s'",
        "ALTER ROLE analyst SET search_path = 'My Reports', public",
        "ALTER ROLE analyst SET TIME ZONE 'Europe/Oslo'",
        "ALTER ROLE analyst SET default_transaction_read_only = on",
    )
    analyst = cluster.connect(2, role="analyst")
    assert fetch_value(analyst, "SHOW rumordb.max_staleness") == "30s"
    assert fetch_value(analyst, "SHOW search_path") == '"My Reports", public'
    assert analyst.info.parameter_status("TimeZone") == "Europe/Oslo"
    with pytest.raises(errors.ReadOnlySqlTransaction):
        analyst.execute("INSERT INTO sales VALUES (1)")
    for reset in ["RESET statement_timeout", "RESET ALL", "DISCARD ALL"]:
        analyst.execute("SET statement_timeout = 0")
        analyst.execute(reset)
        assert fetch_value(analyst, "SHOW statement_timeout") == "90s"
    with_option = cluster.connect(1, role="analyst", options="-c statement_timeout=1h")
    assert fetch_value(with_option, "SHOW statement_timeout") == "1h"
    assert fetch_value(cluster.connect(), "SHOW statement_timeout") == "0"

    cluster.run_statements("ALTER ROLE analyst RESET statement_timeout")
    assert fetch_value(analyst, "SHOW statement_timeout") == "90s"
    analyst = cluster.connect(1, role="analyst")
    assert fetch_value(analyst, "SHOW statement_timeout") == "0"
    assert fetch_value(analyst, "SHOW rumordb.max_staleness") == "30s"
    cluster.run_statements("ALTER ROLE analyst RESET ALL")
    assert fetch_rows(analyst, ROLE_QUERY) == [(-1, None)]


def test_invalid_role_settings_are_refused(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(CREATE_ANALYST, "ALTER ROLE analyst SET rumordb.cpu_weight = 10")
    administrator, analyst = cluster.connect(), cluster.connect(role="analyst")
    for clause, error in [
        ("SET no_such_parameter = 1", errors.UndefinedObject),
        ("SET rumordb.session_token = ''", errors.UndefinedObject),
        ("SET statement_timeout = 'soon'", errors.InvalidParameterValue),
        ("SET rumordb.max_staleness = '1s'", errors.InvalidParameterValue),
        ("SET rumordb.cpu_weight = 0", errors.InvalidParameterValue),
        ("SET rumordb.max_memory_percent = 101", errors.InvalidParameterValue),
        ("SET server_version = '9'", errors.CantChangeRuntimeParam),
        ("SET transaction_read_only = on", errors.CantChangeRuntimeParam),
        ("CONNECTION LIMIT -2", errors.InvalidParameterValue),
        ("CONNECTION LIMIT 3000000000", errors.InvalidParameterValue),
        ("IN DATABASE rumordb SET jit = off", errors.FeatureNotSupported),
    ]:
        with pytest.raises(error):
            administrator.execute(f"ALTER ROLE analyst {clause}")
    with pytest.raises(errors.InsufficientPrivilege):
        analyst.execute("ALTER ROLE analyst RESET ALL")
    for statement in [
        "SET rumordb.cpu_weight = 100",
        "RESET rumordb.cpu_weight",
        "SELECT set_config('rumordb.cpu_weight', '100', false)",
    ]:
        with pytest.raises(errors.CantChangeRuntimeParam):
            analyst.execute(statement)
    with pytest.raises(psycopg.OperationalError, match="only by ALTER ROLE"):
        cluster.connect(role="analyst", options="-c rumordb.cpu_weight=100")
    analyst.execute("DISCARD ALL")
    assert fetch_value(analyst, "SHOW rumordb.cpu_weight") == "10"
    assert fetch_rows(analyst, ROLE_QUERY) == [(-1, ["rumordb.cpu_weight=10"])]


def test_connection_limit_applies_to_each_node_and_not_to_superusers(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(f"{CREATE_ANALYST} CONNECTION LIMIT 2")
    first, *_ = [cluster.connect(index, role="analyst") for index in (0, 0, 1, 1)]
    with pytest.raises(psycopg.OperationalError, match='too many connections for role "analyst"'):
        cluster.connect(0, role="analyst")
    first.close()
    count_query = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'analyst'"
    administrator = cluster.connect()
    wait_until(lambda: fetch_value(administrator, count_query) == 3)
    cluster.connect(0, role="analyst")
    for options in ["SUPERUSER CONNECTION LIMIT 0", "NOSUPERUSER CONNECTION LIMIT -1"]:
        cluster.run_statements(f"ALTER ROLE analyst {options}")
        assert fetch_value(cluster.connect(0, role="analyst"), "SELECT 1") == 1


def test_role_settings_survive_a_restart_and_a_backup_but_no_drop(start_cluster, tmp_path):
    source, target = start_cluster(node_count=1), start_cluster(node_count=1)
    source.run_statements(
        f"{CREATE_ANALYST} CONNECTION LIMIT 5",
        """ALTER ROLE analyst SET application_name = 'a "b", {c} \\'""",
        "BEGIN; ALTER ROLE analyst SET statement_timeout = 1; ROLLBACK",
    )
    source.restart_nodes(0)
    back_up_and_restore(source, target, tmp_path / "backup")
    for cluster in (source, target):
        rows = fetch_rows(cluster.connect(role="analyst"), ROLE_QUERY)
        assert rows == [(5, ['application_name=a "b", {c} \\'])]
    source.run_statements("DROP ROLE analyst", CREATE_ANALYST)
    assert fetch_rows(source.connect(), ROLE_QUERY) == [(-1, None)]


def test_later_of_concurrent_defaults_applies_and_the_other_is_a_conflict(start_cluster):
    cluster = start_cluster()
    cluster.run_statements(CREATE_ANALYST)
    connections = [cluster.connect(index) for index in (0, 2)]
    cluster.partition_nodes(2)
    for connection, timeout in zip(connections, ["1h", "2h"], strict=True):
        connection.execute("SET rumordb.session_token = ''")
        connection.execute(f"ALTER ROLE analyst SET statement_timeout = '{timeout}'")
    cluster.heal_partition()
    for connection in connections:
        connection.execute("CALL rumordb.wait_until_visible()")
    query = "SELECT count(*) FROM system.conflicts WHERE kind = 'concurrent_role_change'"
    for connection in connections:
        wait_until(lambda connection=connection: fetch_value(connection, query) == 1)
        assert fetch_rows(connection, ROLE_QUERY) == [(-1, ["statement_timeout=2h"])]


def test_memory_limit_of_a_role_spills_or_fails_only_its_own_queries(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=1024)
    cluster.run_statements(
        f"{CREATE_ANALYST}; ALTER ROLE analyst SET rumordb.max_memory_percent = 5",
        "CREATE TABLE sales (id bigint PRIMARY KEY, receipt text); GRANT SELECT ON sales TO analyst",
        "INSERT INTO sales SELECT g, repeat(md5(g::text), 4) FROM generate_series(1, 400000) g",
    )
    analyst = cluster.connect(role="analyst")
    grouping = "SELECT count(*) FROM (SELECT receipt, count(*) FROM sales GROUP BY 1) t"
    assert fetch_value(analyst, grouping) == 400_000
    aggregate = "SELECT length(string_agg(receipt, '')) FROM sales"
    with pytest.raises(errors.OutOfMemory, match="max_memory_percent = 5"):
        analyst.execute(aggregate)
    assert fetch_value(cluster.connect(), aggregate) == 400_000 * 128
    assert fetch_value(analyst, "SELECT count(*) FROM sales") == 400_000
