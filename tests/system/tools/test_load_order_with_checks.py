"""A load of files with different columns that satisfy a CHECK only in the order of the arguments."""

from support.cluster import fetch_rows, get_dsn, run_rumordb


def check_costs_and_prices_are_loaded(start_cluster, tmp_path, price_rows):
    cluster = start_cluster(1)
    cluster.run_statements(
        """CREATE TABLE items (item_id int PRIMARY KEY, name text NOT NULL, price int, cost int,
            CHECK (price >= cost))""",
        "INSERT INTO items VALUES (1, 'tea', 10, 8)",
    )
    costs_path, prices_path = tmp_path / "costs.csv", tmp_path / "prices.csv"
    costs_path.write_text("item_id,cost\n1,3\n")
    prices_path.write_text(price_rows)
    arguments = ["--dsn", get_dsn(cluster), "--table", "items", "--connections", 1]
    result = run_rumordb("load", *arguments, costs_path, prices_path, check=False)
    assert fetch_rows(cluster.connect(), "TABLE items") == [(1, "tea", 5, 3)], result.stderr


def test_updates_of_existing_rows_keep_the_order_of_files(start_cluster, tmp_path):
    check_costs_and_prices_are_loaded(start_cluster, tmp_path, "item_id,name,price\n1,tea,5\n")


def test_updates_of_existing_rows_keep_the_order_of_files_control(start_cluster, tmp_path):
    check_costs_and_prices_are_loaded(start_cluster, tmp_path, "item_id,price\n1,5\n")
