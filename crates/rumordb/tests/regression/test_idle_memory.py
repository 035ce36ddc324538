"""The resident memory of nodes that run no query."""

from concurrent.futures import ThreadPoolExecutor

from conftest import wait_until

JOIN_STRATEGIES = ["auto", "shuffle", "broadcast", "semi_join"]
JOINS = [
    "SELECT price, sum(quantity) FROM sales JOIN items USING (item_id) GROUP BY 1",
    "SELECT name, count(*) FROM sales JOIN items USING (item_id) GROUP BY 1 ORDER BY 2, 1 LIMIT 5",
    "SELECT count(DISTINCT note) FROM sales JOIN items USING (item_id) WHERE price > 50",
]


def test_memory_returns_after_joins_beside_writes(start_cluster):
    cluster = start_cluster(3, memory_mib=384)
    cluster.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY, price numeric(10, 2), name text)",
        "CREATE TABLE sales (id int PRIMARY KEY, item_id int, quantity int, note text)",
        "INSERT INTO items SELECT n, n % 100, md5(n::text) FROM generate_series(0, 29999) n",
        "INSERT INTO sales SELECT n, n % 30000, 1, md5(n::text) FROM generate_series(1, 200000) n",
    )
    workloads = [
        [
            f"SET rumordb.join_strategy = {JOIN_STRATEGIES[n % 4]}; {JOINS[n % 3]}"
            for n in range(400)
        ],
        [f"UPDATE items SET price = price + 1 WHERE item_id % 500 = {n}" for n in range(500)],
        [f"UPDATE sales SET quantity = quantity + 1 WHERE id % 10000 = {n}" for n in range(600)],
        [
            f"INSERT INTO sales SELECT -20 * {n} - n, n, 1 FROM generate_series(1, 20) n"
            for n in range(1000)
        ],
    ]
    with ThreadPoolExecutor(len(workloads)) as pool:
        runs = [
            pool.submit(cluster.run_statements, *statements, index=index % 3)
            for index, statements in enumerate(workloads)
        ]
        for run in runs:
            run.result()
    wait_until(
        lambda: max(cluster.get_memory_mib().values()) <= 95,
        description="each node has at most 95 MiB resident",
    )
