"""Loads of files with different columns, of which the later one depends on the earlier one."""

from support.cluster import fetch_rows, get_dsn, run_rumordb


def check_names_and_prices_are_loaded(start_cluster, tmp_path, price_rows, expected_row):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE items (item_id int PRIMARY KEY, name text NOT NULL, price int, cost int)"
    )
    names_path, prices_path = tmp_path / "names.csv", tmp_path / "prices.csv"
    names_path.write_text("item_id,name\n1,tea\n")
    prices_path.write_text(price_rows)
    arguments = ["--dsn", get_dsn(cluster), "--table", "items", "--connections", 1]
    result = run_rumordb("load", *arguments, names_path, prices_path, check=False)
    assert fetch_rows(cluster.connect(), "TABLE items") == [expected_row], result.stderr


def test_file_with_a_required_column_is_loaded_first(start_cluster, tmp_path):
    price_rows = "item_id,price,cost\n1,5,3\n"
    check_names_and_prices_are_loaded(start_cluster, tmp_path, price_rows, (1, "tea", 5, 3))


def test_file_with_a_required_column_is_loaded_first_control(start_cluster, tmp_path):
    price_rows = "item_id,price\n1,5\n"
    check_names_and_prices_are_loaded(start_cluster, tmp_path, price_rows, (1, "tea", 5, None))


def test_files_with_equal_columns_keep_their_order_around_another_file(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, name text NOT NULL, price int)",
        "INSERT INTO items VALUES (1, 'tea', 1)",
    )
    texts = ["id,price\n1,5\n", "id,name\n2,milk\n", "id,price\n2,7\n"]
    paths = [tmp_path / f"{index}.csv" for index in range(len(texts))]
    for path, text in zip(paths, texts, strict=True):
        path.write_text(text)
    run_rumordb("load", "--dsn", get_dsn(cluster), "--table", "items", *paths)
    rows = fetch_rows(cluster.connect(), "TABLE items ORDER BY id")
    assert rows == [(1, "tea", 5), (2, "milk", 7)]
