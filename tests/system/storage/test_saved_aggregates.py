"""Partial aggregates on disk: they outlast a crash, and no loss, damage or age of their files changes an answer."""

import random
import shutil
from contextlib import suppress
from pathlib import Path

import pytest
from support.cluster import fetch_rows, fetch_value, wait_until
from support.compaction import wait_for_compaction
from support.disk_faults import limit_free_space
from support.erasure import find_files, run_vacuum
from support.metrics import fetch_metric
from support.node_states import count_nodes

# Each node adds a partition with this many sales. Fewer than 524,288 are not saved.
SALE_COUNT, ROWS_PER_INSERT, ITEM_COUNT = 600_000, 200_000, 20_000
# A build scans all sales, and a correction only those that have changed.
MAX_SCANNED_ROW_COUNT = SALE_COUNT // 20
# The keys are a text of a dimension with NULLs, a period, and a stored text.
QUERY = """SELECT i.category, date_trunc('month', s.sold_at), s.channel, count(*), sum(s.quantity * i.price)
           FROM sales s JOIN items i USING (item_id) GROUP BY 1, 2, 3 ORDER BY 1, 2, 3"""
SECRET = "category of one erased item"


def get_derived_directory(cluster, index=0):
    return Path(cluster.nodes[index]["data_directory"], "derived")


def list_aggregate_files(cluster, suffixes=(".view", ".slopes")):
    directories = [get_derived_directory(cluster, index) for index in range(len(cluster.nodes))]
    paths = [path for directory in directories for path in directory.glob("*")]
    return sorted(path for path in paths if path.suffix in suffixes)


def connect_analyst(cluster, index=0):
    connection = cluster.connect(index)
    connection.execute("SET rumordb.session_token = ''")
    return connection


def run_checked_query(connection):
    """Assert that QUERY equals a scan at the same cut, and return the number of rows that it has scanned."""
    with connection.transaction():
        connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        rows = fetch_rows(connection, QUERY)
        row_count = fetch_value(connection, "SELECT sum(rows_scanned) FROM system.last_query")
        connection.execute("SET LOCAL rumordb.partial_aggregates = off")
        assert rows == fetch_rows(connection, QUERY)
    return row_count


def change_rows(connection, generator):
    """Change prices, which slopes serve, and rows that need corrections and slope corrections."""
    item_id, sale_id = generator.randrange(10, ITEM_COUNT), generator.randrange(SALE_COUNT)
    for statement in [
        f"UPDATE items SET price = price + 0.25 WHERE item_id % 97 = {item_id % 97}",
        f"UPDATE items SET category = 'new {item_id % 3}' WHERE item_id = {item_id}",
        f"UPDATE sales SET quantity = 9, channel = NULL WHERE id BETWEEN {sale_id} AND {sale_id + 20}",
    ]:
        connection.execute(statement)


def wait_until_saved(cluster, connection):
    """Wait until partial aggregates serve QUERY, and all those of each node are in its files."""

    def is_saved(index):
        count = fetch_metric(cluster, index, "partial_aggregates")
        return 0 < count == fetch_metric(cluster, index, "saved_aggregates")

    wait_until(
        lambda: (
            run_checked_query(connection) <= MAX_SCANNED_ROW_COUNT
            and all(map(is_saved, range(len(cluster.nodes))))
        ),
        180,
        "all partial aggregates are saved",
    )


def start_nodes(cluster):
    cluster.start_nodes()
    indexes = range(len(cluster.nodes))
    wait_until(lambda: all(count_nodes(cluster, one, "up") == len(indexes) for one in indexes), 120)
    return connect_analyst(cluster)


def has_rows_in_logs(cluster):
    """Return whether a storage log has loaded rows. A crash then undoes their merge, which gives them new segments."""
    byte_count = 0
    for path in cluster.directory.glob("n*/storage/*.log"):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count > 1 << 16


def load_sales(cluster):
    """Load the tables, and return a connection once each replica has saved the aggregates of its durable segments."""
    cluster.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY, category text, price numeric(10, 2))",
        "CREATE TABLE sales (id int PRIMARY KEY, item_id int, sold_at timestamp, channel text, quantity int)",
        f"INSERT INTO items SELECT n, 'category ' || nullif(n % 7, 0), 1 FROM generate_series(1, {ITEM_COUNT}) n",
        f"UPDATE items SET category = '{SECRET}' WHERE item_id = 3",
        *(
            f"""INSERT INTO sales SELECT n, 1 + n * 7919 % {ITEM_COUNT}, TIMESTAMP '2026-01-01' + n * INTERVAL '9 s',
                'channel ' || n % 3, n % 5 FROM generate_series({start}::bigint, {start + ROWS_PER_INSERT - 1}) n"""
            for start in range(0, SALE_COUNT * len(cluster.nodes), ROWS_PER_INSERT)
        ),
        "CALL rumordb.wait_until_visible()",
    )
    connection, node_count = connect_analyst(cluster), len(cluster.nodes)
    wait_for_compaction(cluster)
    wait_until(lambda: not has_rows_in_logs(cluster), 240, "a checkpoint has all loaded rows")

    def has_saved_standbys():
        """A hedge would scan the partition of a standby without them."""
        wait_until_saved(cluster, connection)
        return len(list_aggregate_files(cluster, [".view"])) == node_count**2

    wait_until(has_saved_standbys, 240, "each replica has saved its partial aggregates")
    return connection


@pytest.mark.parametrize("node_count", [1, 3])
def test_first_query_after_a_crash_only_corrects_the_saved_aggregates(start_cluster, node_count):
    cluster, generator = start_cluster(node_count), random.Random(node_count)
    connection = load_sales(cluster)
    for is_saved in [True, False, True]:
        change_rows(connection, generator)
        if is_saved:
            wait_until_saved(cluster, connection)
        change_rows(connection, generator)
        connection.execute("CALL rumordb.wait_until_visible()")
        cluster.kill_nodes()
        connection = start_nodes(cluster)
        assert run_checked_query(connection) <= MAX_SCANNED_ROW_COUNT


def invert_bytes(paths, generator):
    for path in paths:
        contents = bytearray(path.read_bytes())
        for offset in generator.sample(range(len(contents)), 3):
            contents[offset] ^= 1 << generator.randrange(8)
        path.write_bytes(contents)


def zero_pages(paths, generator):
    for path in paths:
        with path.open("r+b") as file:
            file.write(bytes(path.stat().st_size // generator.choice([2, 3])))


def truncate_files(paths, generator):
    for path in paths:
        path.write_bytes(path.read_bytes()[: generator.randrange(path.stat().st_size)])


def remove_files(paths, _):
    for path in paths:
        path.unlink()


@pytest.mark.parametrize("suffix", [".view", ".slopes"])
def test_damaged_files_change_no_answer_and_are_written_again(start_cluster, suffix):
    cluster, generator = start_cluster(1), random.Random(suffix)
    connection = load_sales(cluster)
    for damage_files in [invert_bytes, zero_pages, truncate_files, remove_files]:
        wait_until_saved(cluster, connection)
        change_rows(connection, generator)
        cluster.kill_nodes()
        paths = list_aggregate_files(cluster, [suffix])
        assert paths
        damage_files(paths, generator)
        connection = start_nodes(cluster)
        run_checked_query(connection)
        connection.execute("UPDATE items SET price = price + 1 WHERE item_id % 5 = 0")
        run_checked_query(connection)
    wait_until_saved(cluster, connection)


@pytest.mark.parametrize(
    "statements",
    [
        ["UPDATE items SET price = price * 2, category = 'all'"] * 2,
        ["DELETE FROM sales WHERE id % 3 = 0", "VACUUM"],
        [
            "ALTER TABLE items DROP COLUMN price",
            "ALTER TABLE items ADD price numeric(10, 2) DEFAULT 7",
        ],
        ["TRUNCATE items", "INSERT INTO items VALUES (1, 'only', 5)"],
    ],
    ids=["many_changes", "erasure", "new_column", "new_dimension"],
)
def test_files_from_before_a_change_give_no_wrong_answer(start_cluster, tmp_path, statements):
    cluster = start_cluster(1)
    load_sales(cluster)
    cluster.kill_nodes()
    old_directory = shutil.copytree(get_derived_directory(cluster), tmp_path / "old")
    connection = start_nodes(cluster)
    for statement in statements:
        connection.execute(statement)
    cluster.kill_nodes()
    shutil.copytree(old_directory, get_derived_directory(cluster), dirs_exist_ok=True)
    connection = start_nodes(cluster)
    for _ in range(3):
        run_checked_query(connection)


def test_label_with_lost_commits_gives_no_wrong_answer(start_cluster, tmp_path):
    cluster, generator = start_cluster(1), random.Random(8)
    load_sales(cluster)
    cluster.kill_nodes()
    directory = get_derived_directory(cluster)
    old_directory = shutil.copytree(
        directory.parent, tmp_path / "old", ignore=shutil.ignore_patterns(directory.name)
    )
    change_rows(start_nodes(cluster), generator)
    cluster.kill_nodes()
    wait_until_saved(cluster, start_nodes(cluster))
    cluster.kill_nodes()
    shutil.move(directory, old_directory)
    shutil.rmtree(directory.parent)
    shutil.move(old_directory, directory.parent)
    connection = start_nodes(cluster)
    for _ in range(3):
        change_rows(connection, generator)
        run_checked_query(connection)


def test_files_beside_a_refilled_replica_give_no_wrong_answer(start_cluster):
    cluster, generator = start_cluster(3), random.Random(7)
    change_rows(load_sales(cluster), generator)
    cluster.kill_nodes(0)
    shutil.rmtree(get_derived_directory(cluster).with_name("storage"))
    change_rows(connect_analyst(cluster, 1), generator)
    connection = start_nodes(cluster)
    for _ in range(3):
        run_checked_query(connection)


@pytest.mark.parametrize("is_restored", [True, False], ids=["in_memory", "only_on_disk"])
def test_erasure_removes_the_files_before_it_returns(start_cluster, is_restored):
    cluster = start_cluster(1)
    connection = load_sales(cluster)
    if is_restored:
        wait_until_saved(cluster, connection)
    old_paths = list_aggregate_files(cluster)
    assert any("/derived/" in name for name in find_files(cluster, SECRET.encode()))
    connection.execute("DELETE FROM items WHERE item_id = 3")
    assert run_vacuum(connection) == []
    assert not any(path.exists() for path in old_paths)
    assert find_files(cluster, SECRET.encode()) == []
    wait_until_saved(cluster, connection)
    assert find_files(cluster, SECRET.encode()) == []


def test_full_disk_removes_the_files_and_orphans_do_not_stay(small_cluster):
    cluster, generator = small_cluster, random.Random(9)
    connection = load_sales(cluster)
    cluster.kill_nodes()
    [view_path] = list_aggregate_files(cluster, [".view"])
    stem = view_path.name.rsplit("-", 1)[0]
    orphans = [
        view_path.with_name(f"{stem}-{1:016x}.{end}") for end in ["view", "slopes", "view.tmp"]
    ]
    for path in orphans:
        shutil.copy(view_path, path)
    connection = start_nodes(cluster)
    wait_until(lambda: not any(path.exists() for path in orphans), 60)
    limit_free_space(cluster, 150)
    wait_until(lambda: not list_aggregate_files(cluster), 60)
    change_rows(connection, generator)
    run_checked_query(connection)
    (cluster.directory / "other_file").unlink()
    wait_until_saved(cluster, connection)
    assert list_aggregate_files(cluster)
