"""Arrays are converted element by element, by the rules of their elements."""

import pyarrow.parquet
from support.cluster import fetch_rows, fetch_value, run_rumordb
from support.connections import execute_unless_unsupported
from support.loading import copy_arrow_table


def assert_stored_dates(connection, second_element):
    connection.execute("SET TimeZone = 'Asia/Tokyo'")
    connection.execute("CREATE TABLE visits (id int PRIMARY KEY, days date[])")
    connection.execute(
        f"INSERT INTO visits VALUES (1, ARRAY[TIMESTAMPTZ '2024-01-01 20:00+00', {second_element}])"
    )
    assert fetch_value(connection, "SELECT days::text FROM visits") == "{2024-01-02,2024-01-02}"


def test_assigned_array_constructor_has_the_common_type_of_its_elements(unprepared_connection):
    assert_stored_dates(unprepared_connection, "'2024-01-01 20:00+00'")


def test_assigned_array_constructor_has_the_common_type_of_its_elements_control(
    unprepared_connection,
):
    assert_stored_dates(unprepared_connection, "TIMESTAMPTZ '2024-01-01 20:00+00'")


def assert_copied_array(connection, selected_expression):
    connection.execute("CREATE TABLE readings (id int PRIMARY KEY, samples real[])")
    connection.execute("INSERT INTO readings VALUES (1, '{0.1}')")
    connection.execute("CREATE TABLE archive (id int PRIMARY KEY, samples double precision[])")
    connection.execute(f"INSERT INTO archive SELECT id, {selected_expression} FROM readings")
    assert fetch_rows(
        connection,
        """
        SELECT archive.samples::text, archive.samples[1] = readings.samples[1] FROM archive JOIN readings USING (id)
        """,
    ) == [("{0.10000000149011612}", True)]


def test_insert_select_widens_the_elements_of_an_array(unprepared_connection):
    assert_copied_array(unprepared_connection, "samples")


def test_insert_select_widens_the_elements_of_an_array_control(unprepared_connection):
    assert_copied_array(unprepared_connection, "samples::double precision[]")


def read_exported_logical_type(cluster, directory, expression):
    run_rumordb(
        "export",
        "--dsn",
        cluster.nodes[0]["dsn"],
        "--query",
        f"SELECT {expression} AS value",
        directory,
    )
    return (
        pyarrow.parquet.ParquetFile(directory / "part-000000.parquet")
        .schema.column(0)
        .logical_type.type
    )


def test_export_annotates_the_elements_of_a_uuid_array(default_cluster, tmp_path):
    assert (
        read_exported_logical_type(default_cluster, tmp_path / "export", "ARRAY[md5('a')::uuid]")
        == "UUID"
    )


def test_export_annotates_the_elements_of_a_uuid_array_control(default_cluster, tmp_path):
    assert (
        read_exported_logical_type(default_cluster, tmp_path / "export", "md5('a')::uuid") == "UUID"
    )


def assert_list_is_appended(connection, placeholder):
    connection.execute("CREATE TABLE baskets (id int PRIMARY KEY, item_ids bigint[])")
    connection.execute("INSERT INTO baskets VALUES (1, '{1}')")
    # psycopg declares this list as smallint[].
    if execute_unless_unsupported(
        connection, f"UPDATE baskets SET item_ids = item_ids || {placeholder}", ([2, 3],)
    ):
        assert fetch_value(connection, "SELECT item_ids FROM baskets") == [1, 2, 3]


def test_array_concatenation_widens_integer_elements(unprepared_connection):
    assert_list_is_appended(unprepared_connection, "%s")


def test_array_concatenation_widens_integer_elements_control(unprepared_connection):
    assert_list_is_appended(unprepared_connection, "%s::bigint[]")


def test_array_text_treats_a_vertical_tab_as_whitespace(unprepared_connection):
    assert fetch_value(unprepared_connection, "SELECT ARRAY['a' || chr(11)]::text") == '{"a\x0b"}'


def test_array_text_treats_a_vertical_tab_as_whitespace_control(unprepared_connection):
    assert fetch_value(unprepared_connection, "SELECT ARRAY['a' || chr(12)]::text") == '{"a\x0c"}'


def test_updated_array_constructor_rounds_its_elements_as_floats(unprepared_connection):
    unprepared_connection.execute("CREATE TABLE readings (sample float8, counts int[])")
    unprepared_connection.execute("INSERT INTO readings VALUES (1.5)")
    unprepared_connection.execute("UPDATE readings SET counts = ARRAY[sample, 2.5]")
    assert fetch_value(unprepared_connection, "SELECT counts FROM readings") == [2, 2]


def test_arrow_list_converts_by_its_elements(unprepared_connection):
    unprepared_connection.execute("CREATE TABLE readings (samples float8[])")
    table = pyarrow.table({"samples": pyarrow.array([[0.1]], pyarrow.list_(pyarrow.float32()))})
    assert copy_arrow_table(unprepared_connection, "readings", table) is None
    assert fetch_value(unprepared_connection, "TABLE readings") == [0.10000000149011612]


def test_array_text_ends_with_an_escaped_space(unprepared_connection):
    assert fetch_value(unprepared_connection, r"SELECT '{a\ }'::text[]") == ["a "]
