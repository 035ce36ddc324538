"""A `TRUNCATE` of a new table, sorts above aggregates, and rare forms of `ALTER TABLE` and `IN`.

Each expected result is that of PostgreSQL 15.
"""

import psycopg
import pytest
from conftest import fetch_rows


@pytest.fixture
def connection(start_cluster):
    cluster = start_cluster(node_count=1, memory_mib=256)
    cluster.run_statements(
        "CREATE TABLE sales (id int PRIMARY KEY, region text, item int)",
        """INSERT INTO sales VALUES (1, 'north', 1), (2, 'north', 2), (3, 'north', 2),
                                    (4, 'south', 3)""",
    )
    return cluster.connect()


RELOAD = "DROP TABLE report; CREATE TABLE report ({}); {}; INSERT INTO report (total) VALUES (2)"
RELOADS = {
    "no_key": RELOAD.format("total int", "TRUNCATE report"),
    "random_key": RELOAD.format(
        "id uuid PRIMARY KEY DEFAULT gen_random_uuid(), total int", "TRUNCATE report"
    ),
    "swap": """CREATE TABLE staging (total int); TRUNCATE staging; INSERT INTO staging VALUES (2);
               DROP TABLE report; ALTER TABLE staging RENAME TO report""",
    "control_key": RELOAD.format("total int PRIMARY KEY", "TRUNCATE report"),
    "control_delete": RELOAD.format("total int", "DELETE FROM report"),
}


@pytest.mark.parametrize("reload", RELOADS)
def test_reload_keeps_the_rows_after_a_truncate_of_its_new_table(connection, reload):
    connection.execute("CREATE TABLE report (total int); INSERT INTO report VALUES (1)")
    connection.execute(f"BEGIN; {RELOADS[reload]}; COMMIT")
    assert fetch_rows(connection, "SELECT total FROM report") == [(2,)]
    assert fetch_rows(connection, "SELECT kind FROM system.conflicts") == []


@pytest.mark.parametrize(
    "columns", ["rank() OVER totals, item", "item, rank() OVER totals"], ids=["rank", "control"]
)
def test_equal_ranks_of_groups_are_sorted_by_the_second_key(connection, columns):
    """Each of the 50 items has one sale, and so the rank 1."""
    connection.execute("INSERT INTO sales SELECT n, 'west', n FROM generate_series(11, 60) n")
    query = f"""SELECT {columns}, count(*) FROM sales WHERE region = 'west' GROUP BY item
                WINDOW totals AS (ORDER BY count(*) DESC) ORDER BY rank, item DESC LIMIT 3"""
    assert [max(row) for row in fetch_rows(connection, query)] == [60, 59, 58]


@pytest.mark.parametrize("is_drop_first", [False, True], ids=["drop_last", "control"])
def test_alter_table_drops_a_column_before_it_adds_one(connection, is_drop_first):
    actions = ["ADD COLUMN IF NOT EXISTS item int DEFAULT 0", "DROP COLUMN item"]
    connection.execute(f"ALTER TABLE sales {', '.join(sorted(actions, reverse=is_drop_first))}")
    assert fetch_rows(connection, "SELECT * FROM sales WHERE id = 1") == [(1, "north", 0)]


@pytest.mark.parametrize("constraint", ["PRIMARY KEY", "NOT NULL"], ids=["key", "control"])
def test_string_in_a_list_of_timestamps_keeps_its_time(connection, constraint):
    connection.execute(f"CREATE TABLE days (day date {constraint})")
    connection.execute("INSERT INTO days VALUES ('2026-01-01')")
    deletion = "DELETE FROM days WHERE day IN ('2026-01-01 10:00', timestamp '2020-01-01')"
    assert connection.execute(deletion).rowcount == 0


@pytest.mark.parametrize(
    "source", ["sales", "generate_series(1, 60) sales (item)"], ids=["table", "series"]
)
@pytest.mark.parametrize("limit", ["", "LIMIT 3", "LIMIT 2000"])
def test_sorted_groups_are_sorted_again_by_a_second_key(connection, source, limit):
    connection.execute("INSERT INTO sales SELECT n, 'west', n FROM generate_series(11, 60) n")
    query = f"""SELECT * FROM (SELECT count(*), item FROM {source} WHERE item > 10 GROUP BY item
                               ORDER BY 1 LIMIT 100) groups ORDER BY 1, 2 DESC {limit}"""
    expected_rows = [(1, item) for item in range(60, 10, -1)]
    assert fetch_rows(connection, query) == expected_rows[: 3 if limit == "LIMIT 3" else None]


def test_alter_table_drops_a_default_before_it_sets_one(connection):
    connection.execute("ALTER TABLE sales ALTER item SET DEFAULT 2, ALTER item DROP DEFAULT")
    assert fetch_rows(connection, "INSERT INTO sales VALUES (5) RETURNING item") == [(2,)]


def test_string_in_a_list_of_instants_keeps_its_offset(connection):
    connection.execute("CREATE TABLE times (moment timestamp PRIMARY KEY)")
    connection.execute("INSERT INTO times VALUES ('2026-01-01 05:00'), ('2026-01-01 10:00')")
    deletion = "DELETE FROM times WHERE moment IN ('2026-01-01 10:00+05', now())"
    assert fetch_rows(connection, f"{deletion} RETURNING moment::text") == [
        ("2026-01-01 05:00:00",)
    ]


@pytest.mark.parametrize(
    "text", ["00:01:30,500", "1,000 days 02:00:00", "1 day 1 day", "1-2 3 mons"]
)
def test_interval_with_a_repeated_unit_is_refused(connection, text):
    with pytest.raises(psycopg.errors.InvalidDatetimeFormat):
        connection.execute(f"SELECT '{text}'::interval")
