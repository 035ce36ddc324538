"""Array columns in clients, files, backups, upgrades, conflicts and stores."""

import json
from datetime import UTC, datetime

import pyarrow
import pyarrow.parquet
import pytest
from support.cluster import fetch_rows, get_dsn, run_rumordb
from support.conflicts import run_concurrently
from support.loading import back_up_and_restore, load_file
from support.stores import start_editing_shop, wait_for_rows, wait_until_complete
from support.upgrades import (
    RELEASE_0_2,
    assert_rows_at_all_nodes,
    start_previous_cluster,
    upgrade_nodes,
)

COLUMNS = "(id int PRIMARY KEY, tags text[], sizes int[], times timestamptz[])"
VALUES = (
    ["tea", None, "NULL", "", 'a,"\\ä}'],
    [1, None, -2],
    [datetime(2026, 7, 1, 9, tzinfo=UTC)],
)


@pytest.mark.parametrize("is_binary", [False, True])
def test_parameters_results_and_copy(shared_connection, is_binary):
    cursor, types = (
        shared_connection.cursor(binary=is_binary),
        ["int4", "text[]", "int4[]", "timestamptz[]"],
    )
    cursor.execute(f"CREATE TEMPORARY TABLE lists {COLUMNS}")
    cursor.execute("SET TimeZone = 'Europe/Helsinki'")
    placeholder, options = ("%b", "(FORMAT binary)") if is_binary else ("%t", "")
    rows = [(1, *VALUES), (2, [], None, []), (3, *VALUES), (4, *VALUES)]
    insert = f"INSERT INTO lists VALUES (%s, {placeholder}, {placeholder}, {placeholder})"
    cursor.executemany(insert, [*rows[:2], (3, None, [], None)])
    update = f"UPDATE lists SET tags = {placeholder}, sizes = sizes || {placeholder}::int[], times = {placeholder}"
    assert cursor.execute(f"{update} WHERE id = 3 RETURNING *", VALUES).fetchall() == rows[2:3]
    with cursor.copy(f"COPY lists FROM STDIN {options}") as copy:
        copy.set_types(types)
        copy.write_row(rows[3])
    assert cursor.execute("TABLE lists ORDER BY id").fetchall() == rows
    for row in rows:
        assert cursor.execute("SELECT * FROM lists WHERE id = %s", row[:1]).fetchall() == [row]
    assert cursor.execute("SELECT * FROM lists WHERE false").fetchall() == []
    assert [column.type_code for column in cursor.description] == [23, 1009, 1007, 1185]
    with cursor.copy(f"COPY (TABLE lists ORDER BY id) TO STDOUT {options}") as copy:
        copy.set_types(types)
        assert list(copy.rows()) == rows


def test_loaded_and_staged_arrays_survive_a_restart_a_backup_and_an_export(start_cluster, tmp_path):
    cluster, restored, row_count = (
        start_cluster(node_count=1),
        start_cluster(node_count=1),
        1_500_000,
    )
    cluster.run_statements(
        f"CREATE TABLE lists {COLUMNS}; CREATE TABLE exported {COLUMNS}",
        f"CREATE TABLE pairs AS SELECT id, ARRAY[id % 2, 1] AS pair FROM generate_series(1, {row_count}) id",
    )
    names = ["id", "tags", "sizes", "times"]
    rows = [dict(zip(names, row, strict=True)) for row in [(1, *VALUES), (2, None, [], None)]]
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), tmp_path / "parquet")
    (tmp_path / "json").write_text(json.dumps({**rows[0], "id": 3}, default=str))
    (tmp_path / "csv").write_text('id,sizes\n4,"{ 07,NULL}"\n')
    for name in ("parquet", "json", "csv"):
        assert load_file(cluster, "lists", tmp_path / name).returncode == 0
    rows[1]["sizes"] = [1, 2**40]
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), tmp_path / "large")
    assert 'row 2, column "sizes"' in load_file(cluster, "lists", tmp_path / "large").stderr
    (tmp_path / "precise").write_text("id,times\n5,{2026-01-01T00:00:00.0000001Z}\n")
    assert "--allow-lossy" in load_file(cluster, "lists", tmp_path / "precise").stderr
    run_rumordb("export", "--dsn", get_dsn(cluster), "--table", "lists", tmp_path / "export")
    assert load_file(cluster, "exported", tmp_path / "export").returncode == 0
    cluster.restart_nodes(0)
    back_up_and_restore(cluster, restored, tmp_path / "backup")
    expected_rows = [(1, *VALUES), (2, None, [], None), (3, *VALUES), (4, None, [7, None], None)]
    for connection in (cluster.connect(), restored.connect()):
        assert fetch_rows(connection, "TABLE lists ORDER BY id") == expected_rows
        assert fetch_rows(connection, "TABLE exported ORDER BY id") == expected_rows
        query = "SELECT pair, count(*) FROM pairs GROUP BY 1 ORDER BY 1"
        assert fetch_rows(connection, query) == [([0, 1], row_count // 2), ([1, 1], row_count // 2)]


def test_concurrent_edits_keep_one_array_and_list_the_other(start_cluster):
    setup = "CREATE TABLE visitors (id int PRIMARY KEY, stores int[]); INSERT INTO visitors VALUES (1, '{1}')"
    update = "UPDATE visitors SET stores = stores || {} WHERE id = 1"
    rows, conflicts = run_concurrently(start_cluster, setup, update.format(2), update.format(3))
    assert rows == [(1, [1, 3])]
    assert [lost_values for _, lost_values in conflicts] == [{"stores": "{1,2}"}]


def test_store_copies_and_forwards_arrays(start_cluster, add_store):
    setup = [f"CREATE TABLE lists {COLUMNS}", "CREATE PUBLICATION shop FOR TABLE lists"]
    _, store, office, till = start_editing_shop(
        start_cluster, add_store, setup=setup, tables="lists"
    )
    office.execute("INSERT INTO lists VALUES (1, %s, %s, %s)", VALUES)
    wait_for_rows(till, "TABLE local.lists", [(1, *VALUES)])
    store.set_links()
    till.execute("INSERT INTO lists VALUES (2, %s, %s, %s)", VALUES)
    till.execute("UPDATE lists SET sizes = sizes || 5 WHERE id = 1")
    store.kill()
    store.start()
    expected_rows = [(1, VALUES[0], [*VALUES[1], 5], VALUES[2]), (2, *VALUES)]
    assert fetch_rows(store.connect(), "TABLE local.lists ORDER BY id") == expected_rows
    store.set_links(0)
    wait_until_complete(office)
    assert fetch_rows(office, "TABLE lists ORDER BY id") == expected_rows


@pytest.mark.upgrade
def test_table_and_view_of_the_previous_release_take_arrays(start_cluster):
    view = (
        "CREATE OR REPLACE VIEW split AS SELECT id, string_to_array(note, ' ') AS words FROM notes"
    )
    cluster = start_previous_cluster(
        start_cluster,
        "CREATE TABLE notes (id int PRIMARY KEY, note text)",
        "INSERT INTO notes VALUES (1, 'green tea'), (2, NULL)",
        view,
        release=RELEASE_0_2,
    )
    upgrade_nodes(cluster, 0, 1, 2)
    cluster.run_statements(
        view,
        "ALTER TABLE notes ADD COLUMN tags text[] DEFAULT '{ }'",
        "UPDATE notes SET tags = words FROM split WHERE split.id = notes.id AND note IS NOT NULL",
    )
    cluster.restart_nodes(0, 1, 2)
    expected_rows = [(1, ["green", "tea"]), (2, [])]
    assert_rows_at_all_nodes(cluster, "SELECT id, tags FROM notes ORDER BY id", expected_rows)


@pytest.mark.parametrize("unit", ["us", "ns"])
def test_parquet_list_of_whole_seconds_is_loaded(start_cluster, tmp_path, unit):
    cluster, path = start_cluster(1), tmp_path / "visits.parquet"
    cluster.run_statements("CREATE TABLE visits (times timestamp[])")
    times = [datetime.fromisoformat("2026-01-01 10:00")]
    column = pyarrow.array([times], pyarrow.list_(pyarrow.timestamp(unit)))
    pyarrow.parquet.write_table(pyarrow.table({"times": column}), path)
    result = load_file(cluster, "visits", path)
    assert result.returncode == 0, result.stderr
    assert fetch_rows(cluster.connect(), "TABLE visits") == [(times,)]


@pytest.mark.parametrize(
    ("unit", "value", "is_int96", "expected_error"),
    [("ns", 1, False, "--allow-lossy"), ("us", 1 << 57, True, "INT96")],
    ids=["nanosecond", "int96"],
)
def test_parquet_list_of_inexact_timestamps_is_refused(
    start_cluster, tmp_path, unit, value, is_int96, expected_error
):
    cluster, path = start_cluster(1), tmp_path / "visits.parquet"
    cluster.run_statements("CREATE TABLE visits (times timestamp[])")
    table = pyarrow.table(
        {"times": pyarrow.array([[value]], pyarrow.list_(pyarrow.timestamp(unit)))}
    )
    pyarrow.parquet.write_table(
        table, path, use_deprecated_int96_timestamps=is_int96, store_schema=False
    )
    assert expected_error in load_file(cluster, "visits", path).stderr
    assert fetch_rows(cluster.connect(), "TABLE visits") == []
