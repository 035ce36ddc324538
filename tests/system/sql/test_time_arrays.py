"""Arrays of times follow the rules of their elements."""

from support.cluster import fetch_value
from support.large_writes import is_refused


def check_upsert_of_array(start_cluster, value):
    connection = start_cluster(1).connect()
    connection.execute("SET TimeZone = 'Europe/Helsinki'")
    connection.execute(
        "CREATE TABLE visits (id int PRIMARY KEY, times timestamptz[], days date[]); INSERT INTO visits VALUES (1)"
    )
    connection.execute(
        f"""INSERT INTO visits VALUES (1, '{{"2026-06-02 01:00"}}') ON CONFLICT (id) DO UPDATE SET days = {value}"""
    )
    assert fetch_value(connection, "SELECT days::text FROM visits") == "{2026-06-02}"


def test_upsert_converts_an_excluded_array_in_the_session_time_zone(start_cluster):
    check_upsert_of_array(start_cluster, "EXCLUDED.times")


def test_upsert_converts_an_excluded_array_in_the_session_time_zone_control(start_cluster):
    check_upsert_of_array(start_cluster, "EXCLUDED.times::date[]")


def check_earliest_timestamp_is_readable(start_cluster, time_zone):
    connection = start_cluster(1).connect()
    connection.execute(f"SET TimeZone = '{time_zone}'")
    connection.execute(
        "CREATE TABLE visits (id int PRIMARY KEY, times timestamptz[]); INSERT INTO visits VALUES (1, '{2026-01-01}')"
    )
    is_insert_refused = is_refused(
        connection, "INSERT INTO visits VALUES (2, '{0001-01-01}')", ("0A000", "22008")
    )
    assert fetch_value(connection, "SELECT sum(cardinality(times)) FROM visits") == (
        1 if is_insert_refused else 2
    )


def test_accepted_array_of_timestamps_is_readable(start_cluster):
    check_earliest_timestamp_is_readable(start_cluster, "Europe/Helsinki")


def test_accepted_array_of_timestamps_is_readable_control(start_cluster):
    check_earliest_timestamp_is_readable(start_cluster, "UTC")
