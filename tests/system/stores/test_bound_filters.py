"""A filter keeps the columns, functions and time zone of its definition."""

import pytest
from support.cluster import fetch_rows
from support.connections import capture_error, create_ordinary_role
from support.loading import back_up_and_restore
from support.stores import count_problems, list_sale_ids, wait_for_rows
from support.upgrades import start_previous_cluster, upgrade_nodes, use_previous_release

CREATE_SALES = """CREATE TABLE sales (sale_id int PRIMARY KEY, store_id int, kind text DEFAULT 'tea',
    sold_at timestamptz DEFAULT now())"""
INSERT_SALES = "INSERT INTO sales VALUES (1, 17), (2, 18)"
CREATE_FUNCTIONS = (
    "CREATE FUNCTION is_own(store_id int, other_id int) RETURNS boolean LANGUAGE sql RETURN store_id = other_id",
    "CREATE FUNCTION is_recent(moment timestamptz) RETURNS boolean LANGUAGE sql RETURN moment > now() - interval '7 days'",
)
REJECTIONS = "SELECT error_code FROM system.store_rejections ORDER BY sequence"
LOCAL_SALE_IDS = "SELECT sale_id FROM local.sales ORDER BY 1"
ROTATE_SALES = """ALTER TABLE sales RENAME TO old_sales; CREATE TABLE sales (LIKE old_sales INCLUDING ALL);
    INSERT INTO sales TABLE old_sales; GRANT INSERT ON sales TO store_17"""
RENAME_COLUMN = "ALTER TABLE sales RENAME store_id TO shop_id"
RENAME_COLUMN_AGAIN = "ALTER TABLE sales RENAME shop_id TO branch_id"
REUSE_COLUMN_NAME = "ALTER TABLE sales ADD store_id int DEFAULT 18"


def format_publication(condition):
    return f"CREATE PUBLICATION shop FOR TABLE sales WHERE ({condition})"


def start_sales_cluster(start_cluster, *statements):
    cluster = start_cluster(1)
    cluster.run_statements(CREATE_SALES, INSERT_SALES, *CREATE_FUNCTIONS, *statements)
    return cluster


@pytest.mark.parametrize(
    ("condition", "statements", "is_restored"),
    [
        ("sales.store_id = current_store()", [RENAME_COLUMN, REUSE_COLUMN_NAME], False),
        (
            "is_own(store_id => store_id, other_id => current_store())",
            [RENAME_COLUMN, "ALTER TABLE sales ALTER sale_id TYPE bigint", REUSE_COLUMN_NAME],
            True,
        ),
    ],
    ids=["renamed", "copied_and_restored"],
)
def test_filter_follows_its_column(
    start_cluster, start_store, tmp_path, condition, statements, is_restored
):
    cluster = start_sales_cluster(start_cluster, format_publication(condition))
    store = start_store(cluster, "INSERT ON sales")
    store.set_links()
    till = store.connect()
    till.execute("INSERT INTO sales VALUES (3, 17)")
    cluster.run_statements(*statements)
    if is_restored:
        source, cluster = cluster, start_cluster(1)
        back_up_and_restore(source, cluster, tmp_path / "backup")
        store.set_gateways(cluster)
    store.set_links(0)
    wait_for_rows(till, "SELECT sale_id, shop_id FROM local.sales ORDER BY 1", [(1, 17), (3, 17)])
    store.wait_until_forwarded()
    office = cluster.connect()
    assert (list_sale_ids(office), count_problems(office)) == ([1, 2, 3], (0, 0))


def test_filter_follows_a_renamed_column_into_the_next_table(start_cluster, start_store):
    cluster = start_sales_cluster(start_cluster, format_publication("store_id = current_store()"))
    till = start_store(cluster, "INSERT ON sales").connect()
    cluster.run_statements(RENAME_COLUMN, ROTATE_SALES, "INSERT INTO sales VALUES (3, 17)")
    wait_for_rows(till, LOCAL_SALE_IDS, [(1,), (3,)])


def test_altered_publication_keeps_the_name_of_a_renamed_table(start_cluster, start_store):
    cluster = start_sales_cluster(start_cluster, format_publication("store_id = current_store()"))
    store = start_store(cluster, "INSERT ON sales")
    store.set_links()
    till = store.connect()
    till.execute("INSERT INTO sales VALUES (3, 17)")
    cluster.run_statements(
        "ALTER TABLE sales RENAME TO sale_lines",
        "ALTER PUBLICATION shop SET TABLE sale_lines WHERE (sale_lines.store_id >= current_store())",
    )
    store.set_links(0)
    wait_for_rows(till, LOCAL_SALE_IDS, [(1,), (2,), (3,)])
    store.wait_until_forwarded()
    assert list_sale_ids(cluster.connect(), "sale_lines") == [1, 2, 3]


@pytest.mark.parametrize(
    "condition",
    [
        "kind = 'tea' AND sold_at > 'yesterday' OR kind = 'milk'",
        "NOT (kind = 'wine' OR sold_at < current_date - 7)",
        "kind <> 'wine' AND is_recent(sold_at) OR age(sold_at, sold_at) > interval '1 day'",
    ],
    ids=["or", "not", "function"],
)
def test_write_is_checked_against_all_but_the_time(start_cluster, start_store, condition):
    cluster = start_sales_cluster(start_cluster, format_publication(condition))
    store = start_store(cluster, "INSERT ON sales")
    till, office = store.connect(), cluster.connect()
    till.execute("INSERT INTO sales VALUES (3, 17, 'tea', now() - interval '9 days')")
    till.execute("INSERT INTO sales VALUES (4, 17, 'wine')")
    store.wait_until_forwarded()
    assert (list_sale_ids(office), fetch_rows(office, REJECTIONS)) == ([1, 2, 3], [("42501",)])
    wait_for_rows(till, LOCAL_SALE_IDS, [(1,), (2,)])


def test_filter_converts_dates_in_the_time_zone_of_its_definition(start_cluster, start_store):
    cluster = start_sales_cluster(
        start_cluster,
        "SET TimeZone = 'Asia/Tokyo'",
        "INSERT INTO sales VALUES (3, 17, 'tea', '2020-01-02 01:00+09'), (4, 17, 'tea', '2020-01-03 01:00+09')",
        format_publication("sold_at::date = '2020-01-02'"),
    )
    store = start_store(cluster, "INSERT ON sales")
    till = store.connect()
    till.execute("INSERT INTO sales VALUES (5, 17, 'tea', '2020-01-02 02:00+09')")
    store.wait_until_forwarded()
    assert fetch_rows(cluster.connect(), REJECTIONS) == []
    wait_for_rows(till, LOCAL_SALE_IDS, [(3,), (5,)])


def test_filter_that_cannot_be_enforced_is_refused(start_cluster):
    office = start_sales_cluster(start_cluster).connect()
    office.execute(
        "CREATE FUNCTION pg_temp.is_tea(kind text) RETURNS boolean LANGUAGE sql RETURN kind = 'tea'"
    )
    for condition in [
        "CASE WHEN store_id = current_store() THEN is_recent(sold_at) END",
        "kind = current_user",
        "kind = current_setting('TimeZone')",
        "pg_temp.is_tea(kind)",
    ]:
        assert capture_error(office, format_publication(condition)).sqlstate == "0A000", condition


def test_only_a_superuser_changes_the_function_of_a_filter(start_cluster, start_store):
    cluster = start_sales_cluster(start_cluster)
    analyst, office = create_ordinary_role(cluster), cluster.connect()
    cluster.run_statements("CREATE SCHEMA rules AUTHORIZATION analyst")
    definition = "FUNCTION rules.is_listed(id int) RETURNS boolean LANGUAGE sql RETURN id = {}"
    analyst.execute(f"CREATE {definition.format(17)}")
    cluster.run_statements(
        "SET search_path = rules, public", format_publication("is_listed(store_id)")
    )
    store = start_store(cluster, "INSERT ON sales")
    for connection, statement in [
        (analyst, f"CREATE OR REPLACE {definition.format(18)}"),
        (analyst, "DROP FUNCTION rules.is_listed CASCADE"),
        (office, "DROP FUNCTION rules.is_listed"),
    ]:
        assert capture_error(connection, statement).sqlstate == "2BP01", statement
    office.execute("DROP FUNCTION rules.is_listed CASCADE")
    analyst.execute(f"CREATE {definition.format(18)}")
    till = store.connect()
    wait_for_rows(till, "SELECT error LIKE '%has been replaced%' FROM system.outbox", [(True,)])
    assert fetch_rows(till, LOCAL_SALE_IDS) == [(1,)]
    office.execute("ALTER PUBLICATION shop SET TABLE sales WHERE (rules.is_listed(store_id))")
    wait_for_rows(till, LOCAL_SALE_IDS, [(2,)])


@pytest.mark.upgrade
def test_publication_and_store_of_the_previous_release_keep_working(start_cluster, start_store):
    condition = "is_own(store_id, current_store()) AND is_recent(sold_at) AND kind <> current_user"
    statements = (CREATE_SALES, INSERT_SALES, *CREATE_FUNCTIONS, format_publication(condition))
    cluster = start_previous_cluster(start_cluster, *statements, node_count=1)
    with use_previous_release():
        store = start_store(cluster, "INSERT ON sales")
    upgrade_nodes(cluster, 0)
    cluster.run_statements(RENAME_COLUMN, "INSERT INTO sales VALUES (3, 17), (4, 18)")
    till = store.connect()
    wait_for_rows(till, "SELECT sale_id, shop_id FROM local.sales ORDER BY 1", [(1, 17), (3, 17)])
    till.execute("INSERT INTO sales VALUES (5, 17, 'tea', now() - interval '9 days')")
    till.execute("INSERT INTO sales VALUES (6, 18)")
    store.wait_until_forwarded()
    office = cluster.connect()
    assert list_sale_ids(office) == [1, 2, 3, 4, 5]
    assert fetch_rows(office, REJECTIONS) == [("42501",)]
    logs = b"".join(path.read_bytes() for path in cluster.directory.rglob("*.log"))
    assert b"the filter of table sales cannot be enforced" in logs


def test_unchanged_rows_enter_and_leave_the_copy_with_the_time(start_cluster, start_store):
    cluster = start_sales_cluster(
        start_cluster,
        "CREATE TABLE offers (store_id int, other_id int, starts_at timestamptz)",
        """CREATE PUBLICATION shop FOR TABLE sales WHERE (store_id = current_store() AND is_recent(sold_at)),
            offers WHERE (store_id = current_store() AND starts_at <= now() OR other_id = current_store())""",
    )
    tills = [start_store(cluster, store_id=store_id).connect() for store_id in (17, 18)]
    cluster.run_statements(
        """INSERT INTO sales SELECT id, id + 14, 'tea', now() - interval '7 days' + interval '20 seconds'
            FROM generate_series(3, 4) AS id;
        INSERT INTO offers SELECT id, NULL, now() + interval '20 seconds' FROM generate_series(17, 18) AS id"""
    )
    query = "SELECT sale_id, offers.store_id FROM local.sales LEFT JOIN local.offers ON true"
    for till, expected_row in zip(tills, [(1, 17), (2, 18)], strict=True):
        wait_for_rows(till, query, [expected_row], timeout_seconds=180)


def test_sale_reaches_the_column_that_had_its_name_at_the_swap(start_cluster, start_store):
    cluster = start_sales_cluster(start_cluster, format_publication("store_id = current_store()"))
    store = start_store(cluster, "INSERT ON sales")
    store.set_links()
    store.connect().execute("INSERT INTO sales VALUES (3, 17)")
    cluster.run_statements(ROTATE_SALES, RENAME_COLUMN, REUSE_COLUMN_NAME)
    store.set_links(0)
    store.wait_until_forwarded()
    query = "SELECT shop_id, store_id FROM sales WHERE sale_id = 3"
    assert fetch_rows(cluster.connect(), query) == [(17, 18)]


def test_store_updates_its_rows_under_a_filter_without_a_store_column(start_cluster, start_store):
    cluster = start_sales_cluster(
        start_cluster,
        "ALTER TABLE sales ADD pickup_id numeric(6) DEFAULT 17",
        format_publication("store_id = current_store() OR pickup_id = current_store()"),
    )
    store = start_store(cluster, "INSERT, UPDATE ON sales")
    store.set_links()
    till = store.connect()
    till.execute("INSERT INTO sales (sale_id, store_id, pickup_id) VALUES (3, 17, NULL)")
    till.execute("UPDATE sales SET pickup_id = 19 WHERE sale_id = 1")
    till.execute("UPDATE sales SET kind = 'milk'")
    store.set_links(0)
    store.wait_until_forwarded()
    office = cluster.connect()
    assert fetch_rows(office, "SELECT kind, count(*) FROM sales GROUP BY 1") == [("milk", 3)]
    assert count_problems(office) == (0, 0)


@pytest.mark.xfail(strict=True, reason="a copy of a table counts as a removal of its late writes")
def test_copy_of_a_renamed_table_lists_no_sale(start_cluster, start_store):
    cluster = start_sales_cluster(start_cluster, format_publication("store_id = current_store()"))
    store = start_store(cluster, "INSERT ON sales")
    cluster.run_statements("ALTER TABLE sales RENAME TO sale_lines")
    store.connect().execute("INSERT INTO sales VALUES (3, 17)")
    store.wait_until_forwarded()
    cluster.run_statements("ALTER TABLE sale_lines ALTER sale_id TYPE bigint")
    assert count_problems(cluster.connect()) == (0, 0)


def test_row_leaves_the_copy_after_a_short_time_range(start_cluster, start_store):
    cluster = start_sales_cluster(
        start_cluster,
        "CREATE TABLE offers (offer_id int, starts_at timestamptz, ends_at timestamptz)",
        "CREATE PUBLICATION shop FOR TABLE offers WHERE (now() BETWEEN starts_at AND ends_at)",
    )
    till = start_store(cluster).connect()
    cluster.run_statements(
        "INSERT INTO offers VALUES (1, now(), now() + interval '15 seconds'), (2, now(), now() + interval '1 day')"
    )
    wait_for_rows(till, "SELECT offer_id FROM local.offers", [(2,)], timeout_seconds=180)


@pytest.mark.parametrize(
    "renames",
    [
        [RENAME_COLUMN],
        [RENAME_COLUMN, REUSE_COLUMN_NAME],
        [
            RENAME_COLUMN,
            REUSE_COLUMN_NAME,
            "ALTER TABLE sales ALTER kind SET NOT NULL",
            RENAME_COLUMN_AGAIN,
        ],
    ],
    ids=["renamed", "reused_name", "three_copies"],
)
def test_filter_follows_a_column_that_is_renamed_between_two_copies(
    start_cluster, start_store, renames
):
    cluster = start_sales_cluster(start_cluster, format_publication("store_id = current_store()"))
    store = start_store(cluster, "INSERT ON sales")
    store.set_links()
    till = store.connect()
    till.execute("INSERT INTO sales VALUES (4, 17)")
    cluster.run_statements(
        "ALTER TABLE sales ALTER sale_id TYPE bigint",
        *renames,
        "ALTER TABLE sales ALTER sold_at SET NOT NULL",
        "INSERT INTO sales VALUES (3, 17)",
    )
    store.set_links(0)
    store.wait_until_forwarded()
    wait_for_rows(till, LOCAL_SALE_IDS, [(1,), (3,), (4,)])
    query = "SELECT sale_id, owner_id FROM sales AS renamed (sale_id, owner_id) WHERE sale_id = 4"
    wait_for_rows(cluster.connect(), query, [(4, 17)])
