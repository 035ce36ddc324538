"""`rumordb load` of JSON Lines."""

import gzip
import json
from datetime import date
from decimal import Decimal

import pytest
from support.cluster import fetch_rows
from support.loading import load_file

COLUMNS = """(id bigint PRIMARY KEY, amount numeric(30, 3), day date, is_paid bool, note text, payload jsonb,
              origin text DEFAULT 'till')"""
LINES = [
    '{"id": 9007199254740993, "amount": 12345678901234567890.125, "note": "ä\\n", "payload": {"b":1,"a":[]}}',
    "",
    '{"payload": "text", "is_paid": true, "day": "2026-03-01", "id": "2", "note": [1, 2]}',
    '{"id": 3, "amount": null, "payload": null, "note": "", "unused": {}}',
]


@pytest.mark.parametrize(
    ("name", "encode_lines"),
    [
        ("plain", lambda lines: "\n".join(lines).encode()),
        ("windows", lambda lines: "\r\n".join(["", *lines, ""]).encode("utf-8-sig")),
        ("wide", lambda lines: "\r\n".join([*lines, ""]).encode("utf-16")),
        ("compressed", lambda lines: gzip.compress("\n".join(lines).encode())),
    ],
)
def test_keys_name_the_columns(shared_cluster, tmp_path, name, encode_lines):
    shared_cluster.run_statements(f"CREATE TABLE {name} {COLUMNS}")
    (tmp_path / "rows").write_bytes(encode_lines(LINES))
    options = ["--ignore-column", "unused", "--decimal-separator", "comma"]
    assert load_file(shared_cluster, name, tmp_path / "rows", *options).returncode == 0
    amount = Decimal("12345678901234567890.125")
    query = f"SELECT id, amount, day, is_paid, note, payload::text, origin FROM {name} ORDER BY id"
    assert fetch_rows(shared_cluster.connect(), query) == [
        (2, None, date(2026, 3, 1), True, "[1, 2]", '"text"', "till"),
        (3, None, None, None, "", None, "till"),
        (2**53 + 1, amount, None, None, "ä\n", '{"a": [], "b": 1}', "till"),
    ]


def test_key_of_the_last_line_of_a_large_file_is_loaded(shared_cluster, tmp_path):
    shared_cluster.run_statements(f"CREATE TABLE large {COLUMNS}")
    rows = [{"id": id, "payload": {"lines": [id] * 5}} for id in range(100_000)]
    (tmp_path / "rows").write_text("\n".join(map(json.dumps, [*rows, {"id": -1, "note": "last"}])))
    assert load_file(shared_cluster, "large", tmp_path / "rows").returncode == 0
    query = "SELECT count(*), sum((payload #> '{lines,4}')::int), max(note) FROM large"
    assert fetch_rows(shared_cluster.connect(), query) == [(100_001, sum(range(100_000)), "last")]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (b'{"id": 1}\n{"id": 2, "note": "cut', "line 2: invalid input syntax for type json"),
        (b'{"id": 1}\n\n[2]', "line 3: expected a JSON object"),
        (b'[{"id": 1}]', "jq -c '.[]'"),
        (b'{\n  "id": 1\n}', "jq -c ."),
        (b'{"id": 1, "id": 2}', 'line 1: the key "id" appears twice'),
        (b'{"id": 1}\n{"id": 2, "color": 3}', 'column "color" of table'),
        (b'{"id": 1}\n{"note": "x"}', 'line 2: column "id": null value'),
        (b'{"id": 1, "amount": 0.0001}', "--allow-lossy"),
        (b'{"id": 1, "origin": "web"}\n{"id": 2}', "NULL or the default"),
        (b'{"id": 1, "note": "\xe4"}', "line 1: invalid byte sequence"),
    ],
)
def test_bad_file_names_its_cause_and_loads_nothing(shared_cluster, tmp_path, text, message):
    shared_cluster.run_statements(f"CREATE TABLE IF NOT EXISTS refused {COLUMNS}")
    (tmp_path / "rows").write_bytes(text)
    assert message in load_file(shared_cluster, "refused", tmp_path / "rows").stderr
    assert fetch_rows(shared_cluster.connect(), "TABLE refused") == []
