"""A write stays within the memory limit, however many bytes its assignments add to each row."""

import pytest
from support.connections import try_statement
from support.resources import OUT_OF_MEMORY, assert_memory_is_within_limit

ROW_COUNT, WIDE_COLUMN_COUNT = 20_000, 1500
TEMPLATE = "'" + "x" * 100_000 + "'"


def check_write_stays_within_memory_limit(start_cluster, setup, statement):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements(*setup)
    cluster.reset_peak_memory()
    result = try_statement(cluster.connect(), statement)
    assert_memory_is_within_limit(cluster)
    assert result == [] or result.sqlstate in (OUT_OF_MEMORY, "54000"), result


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(f"UPDATE letters SET body = {TEMPLATE}", id="update"),
        pytest.param(
            f"""MERGE INTO letters USING generate_series(1, {ROW_COUNT}) AS source (id)
                ON letters.id = source.id WHEN MATCHED THEN UPDATE SET body = {TEMPLATE}""",
            id="merge",
        ),
        pytest.param(
            f"""INSERT INTO letters (id) SELECT generate_series(1, {ROW_COUNT})
                ON CONFLICT (id) DO UPDATE SET body = {TEMPLATE}""",
            id="upsert",
        ),
        pytest.param("UPDATE letters SET body = repeat('x', 100000) RETURNING id", id="returning"),
        pytest.param(f"UPDATE letters SET id = -id, body = {TEMPLATE}", id="key_change"),
        pytest.param(
            f"""INSERT INTO letters (id) VALUES {", ".join(f"({key})" for key in range(2000))}
                ON CONFLICT (id) DO UPDATE SET body = repeat('x', 300000) WHERE letters.body IS NULL""",
            id="conditional_upsert",
        ),
        pytest.param(f"UPDATE letters SET body = {TEMPLATE} || id", id="control_computed"),
    ],
)
def test_assignment_of_a_long_constant_stays_within_memory_limit(start_cluster, statement):
    setup = [
        "CREATE TABLE letters (id int PRIMARY KEY, body text)",
        f"INSERT INTO letters (id) SELECT generate_series(1, {ROW_COUNT})",
    ]
    check_write_stays_within_memory_limit(start_cluster, setup, statement)


@pytest.mark.parametrize("column_count", [WIDE_COLUMN_COUNT, 1], ids=["all_columns", "control"])
def test_assignment_of_many_columns_stays_within_memory_limit(start_cluster, column_count):
    columns = [f"c{index}" for index in range(WIDE_COLUMN_COUNT)]
    setup = [
        f"CREATE TABLE features (id int PRIMARY KEY, {' int, '.join(columns)} int)",
        "INSERT INTO features (id) SELECT generate_series(1, 9000)",
    ]
    statement = f"UPDATE features SET {' = 0, '.join(columns[:column_count])} = 0"
    check_write_stays_within_memory_limit(start_cluster, setup, statement)
