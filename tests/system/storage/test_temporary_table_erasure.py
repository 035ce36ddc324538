"""VACUUM erases the rows of dropped temporary tables."""

import secrets
import time

import pytest
from support.erasure import find_files


def run_vacuum(connection):
    """Run VACUUM, and return its warnings."""
    warnings = []
    connection.add_notice_handler(
        lambda notice: notice.severity == "WARNING" and warnings.append(notice.message_primary)
    )
    connection.execute("VACUUM")
    return warnings


def check_vacuum_erases_the_copy(start_cluster, persistence, removal):
    cluster, secret = start_cluster(3), secrets.token_bytes(120)
    administrator = cluster.connect()
    administrator.execute("CREATE TABLE customers (id int PRIMARY KEY, photo bytea)")
    administrator.execute(
        "INSERT INTO customers SELECT i, decode(md5(i::text), 'hex') FROM generate_series(2, 60000) i"
    )
    administrator.execute("INSERT INTO customers VALUES (1, %s)", [secret])
    administrator.execute(f"CREATE {persistence} TABLE customer_copy AS SELECT * FROM customers")
    administrator.execute("CALL rumordb.wait_until_visible()")
    time.sleep(3)
    administrator.execute(removal)
    administrator.execute("DELETE FROM customers WHERE id = 1")
    assert find_files(cluster, secret[:32])
    assert run_vacuum(administrator) or find_files(cluster, secret[:32]) == []


@pytest.mark.parametrize("command", ["DROP TABLE", "TRUNCATE"], ids=["drop", "truncate"])
def test_vacuum_erases_the_rows_of_a_dropped_temporary_table(start_cluster, command):
    check_vacuum_erases_the_copy(start_cluster, "TEMPORARY", f"{command} customer_copy")


def test_vacuum_erases_the_rows_of_a_dropped_temporary_table_control(start_cluster):
    check_vacuum_erases_the_copy(start_cluster, "", "DROP TABLE customer_copy")
