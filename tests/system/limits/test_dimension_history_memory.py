"""The histories of a dimension's changed rows stay within `memory_limit_mib`."""

import pytest

MEMORY_MIB = 256
UPDATE_COUNT = 12
QUERY = (
    "SELECT count(*), sum(quantity * price) FROM sales JOIN items USING (item_id) "
    "WHERE description LIKE '%ab%'"
)


@pytest.mark.parametrize("node_count", [18, 21])
def test_join_in_an_old_transaction_stays_within_the_memory_limit(start_cluster, node_count):
    """`items` has 4 MB. Only clusters of more than 18 nodes lower the floor of a history."""
    cluster = start_cluster(node_count=node_count, memory_mib=MEMORY_MIB, thread_count=1)
    writer, reader = cluster.connect(0), cluster.connect(1)
    for statement in (
        "CREATE TABLE items (item_id bigint PRIMARY KEY, price int, description text)",
        "CREATE TABLE sales (sale_id bigint PRIMARY KEY, item_id bigint, quantity int)",
        "INSERT INTO items SELECT n, 1, repeat(md5(n::text), 64) FROM generate_series(0, 1999) n",
        "INSERT INTO sales SELECT n, n % 2000, 1 FROM generate_series(1, 200000) n",
        "CALL rumordb.wait_until_visible()",
    ):
        writer.execute(statement)
    reader.execute("BEGIN")
    assert reader.execute("SELECT sum(price) FROM items").fetchone() == (2000,)
    for _ in range(UPDATE_COUNT):
        writer.execute("UPDATE items SET price = price + 1")
    writer.execute("CALL rumordb.wait_until_visible()")
    assert writer.execute(QUERY).fetchone() == (22500, 22500 * (1 + UPDATE_COUNT))
    cluster.reset_peak_memory()
    for _ in range(2):
        assert reader.execute(QUERY).fetchone() == (22500, 22500)
    assert cluster.peak_memory_mib <= MEMORY_MIB
