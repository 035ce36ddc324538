"""Columns of the types json and jsonb in clients, files, backups, upgrades, conflicts and stores."""

import io

import pyarrow
import pyarrow.ipc
import pyarrow.parquet
import pytest
from psycopg.errors import InvalidTextRepresentation
from psycopg.types.json import Json, Jsonb
from support.cluster import fetch_rows
from support.conflicts import run_concurrently
from support.loading import back_up_and_restore, load_file
from support.stores import start_editing_shop, wait_for_rows, wait_until_complete
from support.upgrades import (
    RELEASE_0_2,
    assert_rows_at_all_nodes,
    start_previous_cluster,
    upgrade_nodes,
)

COLUMNS = "(id int PRIMARY KEY, payload jsonb, raw json)"
WRITTEN, NORMALIZED = '{"b":1e1,  "a":"\\u00e4"}', '{"a": "ä", "b": 10}'
TEXTS = "SELECT id, payload::text, raw::text FROM {} ORDER BY id"


@pytest.mark.parametrize("is_binary", [False, True])
def test_parameters_results_and_copy(shared_connection, is_binary):
    cursor, document = shared_connection.cursor(binary=is_binary), {"b": [1, None], "a": "ä"}
    cursor.execute(f"CREATE TEMPORARY TABLE documents {COLUMNS}")
    placeholder, options = ("%b", "(FORMAT binary)") if is_binary else ("%t", "")
    insert = f"INSERT INTO documents VALUES (%s, {placeholder}, {placeholder})"
    cursor.execute(insert, (1, Jsonb(document), Json(document)))
    cursor.execute(insert, (2, Json(document), Jsonb(document)))
    cursor.execute("INSERT INTO documents VALUES (3, %s, %s)", ('{"b":[1,null],"a":"ä"}', None))
    with cursor.copy(f"COPY documents FROM STDIN {options}") as copy:
        copy.set_types(["int4", "jsonb", "json"])
        copy.write_row((4, Jsonb(document), Json(document)))
    rows = [(id, document, None if id == 3 else document) for id in range(1, 5)]
    query = f"SELECT * FROM documents WHERE payload = {placeholder} ORDER BY id"
    assert cursor.execute(query, [Jsonb(document)]).fetchall() == rows
    assert cursor.execute("SELECT * FROM documents WHERE id = %s", [4]).fetchall() == rows[3:]
    assert [column.type_code for column in cursor.description] == [23, 3802, 114]
    assert cursor.execute("SELECT count(DISTINCT payload::text) FROM documents").fetchone() == (1,)
    with cursor.copy(f"COPY (TABLE documents ORDER BY id) TO STDOUT {options}") as copy:
        copy.set_types(["int4", "jsonb", "json"])
        assert list(copy.rows()) == rows
    with (
        pytest.raises(InvalidTextRepresentation),
        cursor.copy(f"COPY documents (id, raw) FROM STDIN {options}") as copy,
    ):
        copy.set_types(["int4", "text"])
        copy.write_row((5, "{"))


def test_arrow_stream_cannot_store_an_invalid_document(shared_connection):
    shared_connection.execute(f"CREATE TEMPORARY TABLE documents {COLUMNS}")
    table, stream = (
        pyarrow.table({"id": pyarrow.array([1], "int32"), "payload": ["{"]}),
        io.BytesIO(),
    )
    with pyarrow.ipc.new_stream(stream, table.schema) as writer:
        writer.write_table(table)
    statement = "COPY documents (id, payload) FROM STDIN (FORMAT arrow)"
    with (
        pytest.raises(InvalidTextRepresentation),
        shared_connection.cursor().copy(statement) as copy,
    ):
        copy.write(stream.getvalue())


def test_loaded_and_staged_documents_survive_a_restart_and_a_backup(start_cluster, tmp_path):
    cluster, restored, row_count = start_cluster(node_count=1), start_cluster(node_count=1), 400_000
    cluster.run_statements(
        f"CREATE TABLE documents {COLUMNS}",
        f"""CREATE TABLE receipts AS SELECT id, jsonb_build_object('tender', 't' || id % 2, 'id', id) AS payload
            FROM generate_series(1, {row_count}) id""",
    )
    for name, text in [("valid", WRITTEN), ("invalid", "{")]:
        table = pyarrow.table({"id": [1], "payload": [text], "raw": [text]})
        pyarrow.parquet.write_table(table, tmp_path / name)
    assert load_file(cluster, "documents", tmp_path / "valid").returncode == 0
    assert "22P02" in load_file(cluster, "documents", tmp_path / "invalid").stderr
    quoted = WRITTEN.replace('"', '""')
    (tmp_path / "csv").write_text(f'id,payload,raw\n2,"{quoted}","{quoted}"\n3,null,\n')
    assert load_file(cluster, "documents", tmp_path / "csv").returncode == 0
    cluster.restart_nodes(0)
    back_up_and_restore(cluster, restored, tmp_path / "backup")
    for connection in (cluster.connect(), restored.connect()):
        expected_rows = [(1, NORMALIZED, WRITTEN), (2, NORMALIZED, WRITTEN), (3, "null", None)]
        assert fetch_rows(connection, TEXTS.format("documents")) == expected_rows
        query = "SELECT payload ->> 'tender', count(*) FROM receipts GROUP BY 1 ORDER BY 1"
        assert fetch_rows(connection, query) == [("t0", row_count // 2), ("t1", row_count // 2)]


def test_concurrent_edits_keep_one_document_and_list_the_other(start_cluster):
    setup = "CREATE TABLE visitors (id int PRIMARY KEY, profile jsonb); INSERT INTO visitors VALUES (1, '{}')"
    update = "UPDATE visitors SET profile = profile || '{{\"{}\": 1}}' WHERE id = 1"
    rows, conflicts = run_concurrently(start_cluster, setup, update.format("a"), update.format("b"))
    assert rows == [(1, {"b": 1})]
    assert [lost_values for _, lost_values in conflicts] == [{"profile": '{"a": 1}'}]


def test_store_copies_and_forwards_documents(start_cluster, add_store):
    setup = [
        f"CREATE TABLE documents {COLUMNS}",
        f"INSERT INTO documents VALUES (1, '{WRITTEN}', '{WRITTEN}')",
        "CREATE PUBLICATION shop FOR TABLE documents",
    ]
    _, store, office, till = start_editing_shop(
        start_cluster, add_store, setup=setup, tables="documents"
    )
    wait_for_rows(till, TEXTS.format("local.documents"), [(1, NORMALIZED, WRITTEN)])
    store.set_links()
    till.execute("INSERT INTO documents VALUES (2, %s, %s)", (WRITTEN, WRITTEN))
    till.execute("UPDATE documents SET payload = payload - 'a' WHERE id = 1")
    store.kill()
    store.start()
    till, expected_rows = store.connect(), [(1, '{"b": 10}', WRITTEN), (2, NORMALIZED, WRITTEN)]
    assert fetch_rows(till, TEXTS.format("local.documents")) == expected_rows
    store.set_links(0)
    wait_until_complete(office)
    assert fetch_rows(office, TEXTS.format("documents")) == expected_rows
    office.execute("UPDATE documents SET payload = payload || '{\"c\": 5}'")
    wait_for_rows(till, "SELECT sum((payload -> 'c')::int) FROM local.documents", [(10,)])


@pytest.mark.upgrade
def test_table_of_the_previous_release_gains_a_document_column(start_cluster):
    cluster = start_previous_cluster(
        start_cluster,
        "CREATE TABLE documents (id int PRIMARY KEY, raw text)",
        f"INSERT INTO documents VALUES (1, '{WRITTEN}'), (2, NULL)",
        release=RELEASE_0_2,
    )
    upgrade_nodes(cluster, 0, 1, 2)
    cluster.run_statements(
        "ALTER TABLE documents ADD COLUMN payload jsonb DEFAULT '{ }'",
        "UPDATE documents SET payload = raw::jsonb WHERE raw IS NOT NULL",
    )
    cluster.restart_nodes(0, 1, 2)
    expected_rows = [(1, NORMALIZED, WRITTEN), (2, "{}", None)]
    assert_rows_at_all_nodes(cluster, TEXTS.format("documents"), expected_rows)
