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
