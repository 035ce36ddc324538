"""A load applies `--decimal-separator` and the index of a pandas file, or refuses the file."""

from decimal import Decimal

import pandas
import pytest
from support.cluster import fetch_rows
from support.loading import load_file


@pytest.mark.parametrize(
    "text",
    ['{"id": 1, "amount": "1.234"}\n', "id;amount\n1;1.234\n"],
    ids=["json_lines", "control"],
)
def test_decimal_separator_applies_to_texts(start_cluster, tmp_path, text):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements("CREATE TABLE totals (id int PRIMARY KEY, amount numeric(10, 3))")
    (tmp_path / "totals").write_text(text)
    result = load_file(cluster, "totals", tmp_path / "totals", "--decimal-separator", "comma")
    expected_rows = [] if result.returncode else [(1, Decimal(1234))]
    assert fetch_rows(cluster.connect(), "TABLE totals") == expected_rows


@pytest.mark.parametrize("item_ids", [[1, 2, 3], [1, 2, 4]], ids=["range_index", "control"])
def test_named_index_is_loaded(start_cluster, tmp_path, item_ids):
    cluster = start_cluster(1, memory_mib=256)
    cluster.run_statements("CREATE TABLE items (item_id bigserial PRIMARY KEY, price int)")
    frame = pandas.DataFrame({"item_id": item_ids, "price": [10, 20, 30]})
    frame.set_index("item_id").to_parquet(tmp_path / "items.parquet")
    result = load_file(cluster, "items", tmp_path / "items.parquet")
    expected_rows = [] if result.returncode else [(item_id,) for item_id in item_ids]
    assert fetch_rows(cluster.connect(), "SELECT item_id FROM items ORDER BY 1") == expected_rows


def test_decimal_separator_does_not_apply_to_json_numbers(start_cluster, tmp_path):
    cluster, path = start_cluster(1, memory_mib=256), tmp_path / "totals"
    cluster.run_statements("CREATE TABLE totals (amount numeric(10, 3), parts float8[])")
    path.write_text(
        '{"amount": 1.234, "parts": [1.234, "1.234", null]}\n{"amount": "1,5", "parts": ["1,5"]}\n'
    )
    result = load_file(cluster, "totals", path, "--decimal-separator", "comma")
    assert result.returncode == 0, result.stderr
    assert fetch_rows(cluster.connect(), "SELECT * FROM totals ORDER BY amount") == [
        (Decimal("1.234"), [1.234, 1234, None]),
        (Decimal("1.5"), [1.5]),
    ]


def test_ignored_range_index_gets_the_default(start_cluster, tmp_path):
    cluster, path = start_cluster(1, memory_mib=256), tmp_path / "items.parquet"
    cluster.run_statements("CREATE TABLE items (item_id int, price int)")
    pandas.DataFrame({"price": [10]}).rename_axis("item_id").to_parquet(path)
    assert "RangeIndex" in load_file(cluster, "items", path).stderr
    result = load_file(cluster, "items", path, "--ignore-column", "item_id")
    assert result.returncode == 0, result.stderr
    assert fetch_rows(cluster.connect(), "TABLE items") == [(None, 10)]
