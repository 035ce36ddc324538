"""`rumordb load` strips the byte-order mark of a file, and keeps U+FEFF in its values."""

import pytest
from support.cluster import fetch_rows, start_small_cluster
from support.loading import load_file


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
def test_first_value_of_each_block_keeps_its_mark(start_cluster, tmp_path, encoding):
    table = "CREATE TABLE items (name text, id int PRIMARY KEY)"
    cluster, row_count = start_small_cluster(start_cluster, table, node_count=1), 400_000
    path = tmp_path / "items.csv"
    lines = "".join(f"\ufefftea,{index}\n" for index in range(row_count))
    path.write_text("name,id\n" + lines, encoding)
    assert load_file(cluster, "items", path).returncode == 0
    query = "SELECT name, count(*) FROM items GROUP BY name"
    assert fetch_rows(cluster.connect(), query) == [("\ufefftea", row_count)]
