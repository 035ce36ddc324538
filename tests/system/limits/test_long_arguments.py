"""Long patterns and names stay within the memory limit."""

from support.resources import check_node_survives


def test_long_regular_expression_stays_within_the_memory_limit(start_cluster):
    check_node_survives(start_cluster, r"SELECT 'a' ~ repeat('\w', 1000000)")


def test_long_regular_expression_stays_within_the_memory_limit_control(start_cluster):
    check_node_survives(start_cluster, r"SELECT 'a' ~ repeat('\w', 10)")


def test_long_qualified_name_stays_within_the_memory_limit(start_cluster):
    check_node_survives(
        start_cluster, "SELECT cardinality(parse_ident(repeat('a.', 20000000) || 'b'))"
    )


def test_long_qualified_name_stays_within_the_memory_limit_control(start_cluster):
    check_node_survives(
        start_cluster, "SELECT cardinality(parse_ident(repeat('aa', 20000000) || 'b'))"
    )


def test_long_table_name_of_changes_stays_within_the_memory_limit(start_cluster):
    check_node_survives(start_cluster, f"SELECT * FROM rumordb.changes('{'a.' * 10_000_000}b', '')")


def test_long_table_name_of_changes_stays_within_the_memory_limit_control(start_cluster):
    check_node_survives(start_cluster, f"SELECT * FROM rumordb.changes('{'aa' * 10_000_000}b', '')")
