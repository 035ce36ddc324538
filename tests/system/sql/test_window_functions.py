"""Window functions and their frames.

Each expected result is that of PostgreSQL 15, unless the test accepts SQLSTATE 0A000.
"""

import psycopg
import pytest
from support.cluster import fetch_rows
from support.datasets import REFERENCE_COUNTS, fetch_references, group_events

KEY_COLUMNS = [
    pytest.param("nullable_key", id="null_key"),
    pytest.param("required_key", id="control_no_null_key"),
]


@pytest.mark.parametrize("key_column", KEY_COLUMNS)
def test_rank_filter_keeps_order_of_null_partition(shared_connection, key_column):
    """DISTINCT ON above a window function returns the first groups of ORDER BY, in which NULL is last."""
    rows = fetch_rows(
        shared_connection,
        f"""
        SELECT DISTINCT ON ({key_column}) {key_column}, id, sum(amount) OVER (PARTITION BY {key_column} ORDER BY id DESC)
        FROM events ORDER BY {key_column}, id DESC LIMIT 3""",
    )
    assert rows == [
        (key, group[-1][0], group[-1][3]) for key, group in group_events(key_column)[:3]
    ]


@pytest.mark.parametrize("key_column", KEY_COLUMNS)
def test_window_above_rank_filter_reads_null_partition_last(shared_connection, key_column):
    """A running sum over the first row of each group adds the group of the NULL key last."""
    rows = fetch_rows(
        shared_connection,
        f"""
        SELECT {key_column}, sum(running_id) OVER (ORDER BY {key_column})
        FROM (SELECT {key_column}, row_number() OVER (PARTITION BY {key_column} ORDER BY id) AS position,
                     sum(id) OVER (PARTITION BY {key_column} ORDER BY id, amount) AS running_id FROM events) numbered
        WHERE position = 1""",
    )
    expected_sums, running_sum = {}, 0
    for key, group in group_events(key_column):
        running_sum += group[0][0]
        expected_sums[key] = running_sum
    assert dict(rows) == expected_sums


@pytest.mark.parametrize(
    "frame_units", [pytest.param("RANGE", id="range"), pytest.param("ROWS", id="control_rows")]
)
def test_window_frame_reads_order_of_subquery(shared_connection, frame_units):
    """The ORDER BY of a subquery orders the window functions of the query that reads it."""
    rows = fetch_rows(
        shared_connection,
        f"""
        SELECT first_value(id) OVER ({frame_units} BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
        FROM (SELECT id FROM events ORDER BY id DESC) ordered""",
    )
    assert set(rows) == {(200,)}


def test_infinite_frame_offset_includes_an_infinite_key(sales_connection):
    query = """SELECT count(*) OVER (ORDER BY x {}) FROM unnest('{{-inf,1,inf,NaN}}'::float8[]) x
               ORDER BY x"""
    expected_counts = {
        "DESC RANGE 'Infinity' PRECEDING": [3, 2, 1, 1],
        "RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING": [3, 3, 3, 1],
        "RANGE BETWEEN 'Infinity' FOLLOWING AND 'Infinity' FOLLOWING": [3, 1, 1, 1],
    }
    for frame, counts in expected_counts.items():
        assert [row[0] for row in fetch_rows(sales_connection, query.format(frame))] == counts, (
            frame
        )
    with pytest.raises(psycopg.errors.InvalidPrecedingOrFollowingSize):
        sales_connection.execute(query.format("RANGE 'NaN' PRECEDING"))


@pytest.mark.parametrize("key_type", ["date", "timestamp", "timestamptz"])
@pytest.mark.parametrize("infinity", ["infinity", "-infinity"])
def test_infinite_time_is_refused_only_if_an_offset_would_exclude_its_peers(
    sales_connection, key_type, infinity
):
    def fetch_counts(frame, last_key):
        query = f"""SELECT count(*) OVER (ORDER BY t RANGE BETWEEN {frame})
            FROM (VALUES (1, {key_type} '2026-01-01'), (2, '{last_key}')) v (id, t) ORDER BY id"""
        return [row[0] for row in fetch_rows(sales_connection, query)]

    assert fetch_counts("'1 day' PRECEDING AND '1 day' FOLLOWING", infinity) == [1, 1]
    for frame, finite_counts in [
        ("'1 day' FOLLOWING AND UNBOUNDED FOLLOWING", [1, 0]),
        ("'1 day' PRECEDING AND '1 day' PRECEDING", [0, 1]),
    ]:
        assert fetch_counts(frame, "2026-01-02") == finite_counts
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            fetch_counts(frame, infinity)


@REFERENCE_COUNTS
def test_row_number_accepts_an_array_column(tags_connection, reference_count):
    body = """SELECT tag_array, row_number() OVER (ORDER BY id)
              FROM (SELECT id, string_to_array(tags, ',') AS tag_array FROM items) parsed"""
    rows = fetch_references(tags_connection, body, reference_count)
    assert rows == [(["z", "a", "m"], 1)] * reference_count


def test_window_frames_accept_an_array_column(tags_connection):
    body = """SELECT tag_array, lag(id) OVER (ORDER BY id), first_value(id) OVER (ORDER BY id),
                     last_value(id) OVER (ORDER BY id RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
              FROM (SELECT n AS id, ARRAY[-n] AS tag_array FROM generate_series(1, 2) n) parsed"""
    rows = fetch_references(tags_connection, body, 2)
    assert sorted(rows) == [([-2], 1, 1, 2)] * 2 + [([-1], None, 1, 2)] * 2
