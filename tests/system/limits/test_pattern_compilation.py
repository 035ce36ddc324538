"""A timeout ends the compilation of a regular expression."""

import time

from support.connections import try_statement
from support.resources import measure_busy_core_count


def check_timeout_frees_the_thread(start_cluster, operator):
    cluster = start_cluster(node_count=1, memory_mib=512)
    connection = cluster.connect()
    connection.execute("SET statement_timeout = '1s'")
    try_statement(connection, rf"SELECT 'a' {operator} repeat('[\u0001-\uffff]', 20000)")
    time.sleep(3)
    assert measure_busy_core_count(cluster) < 0.2


def test_timeout_ends_the_compilation_of_a_case_insensitive_pattern(start_cluster):
    check_timeout_frees_the_thread(start_cluster, "~*")


def test_timeout_ends_the_compilation_of_a_case_insensitive_pattern_control(start_cluster):
    check_timeout_frees_the_thread(start_cluster, "~")


def check_other_query_runs(start_cluster, operator):
    cluster = start_cluster(node_count=1, memory_mib=512, thread_count=1)
    connection = cluster.connect(options="-c statement_timeout=1s")
    try_statement(connection, rf"SELECT 'a' {operator} repeat('[\u0001-\uffff]', 20000)")
    other = cluster.connect(options="-c statement_timeout=10s")
    assert try_statement(other, "SELECT count(*) FROM generate_series(1, 2)") == [(2,)]


def test_cancelled_compilation_blocks_no_other_query(start_cluster):
    check_other_query_runs(start_cluster, "~*")


def test_cancelled_compilation_blocks_no_other_query_control(start_cluster):
    check_other_query_runs(start_cluster, "~")
