"""A driver's cached `FETCH` after its cursor's name was declared again with other columns."""

from support.cluster import fetch_rows
from support.connections import run_with_asyncpg

ROW_COUNT = 10
NUMBERS = f"generate_series(1, {ROW_COUNT}) AS number"
EXPECTED_NUMBERS = list(range(1, ROW_COUNT + 1))


def read_held_cursors_with_asyncpg(cluster, column_names):
    """Declare and read the cursor `export` once for each of `column_names`. Return the values."""

    async def read_cursors(connection):
        results = []
        for column_name in column_names:
            query = f"SELECT number AS {column_name} FROM {NUMBERS}"
            await connection.execute(f"DECLARE export CURSOR WITH HOLD FOR {query}")
            values = []
            while rows := await connection.fetch("FETCH 4 FROM export"):
                values += [row[0] for row in rows]
            await connection.execute("CLOSE export")
            results.append(values)
        return results

    return run_with_asyncpg(cluster, read_cursors)


def read_cursors_with_psycopg(cluster, select_lists):
    """Read the cursor `export` once for each of `select_lists`. Return each first column.

    psycopg prepares the `FETCH` by itself after five executions.
    """
    connection, results = cluster.connect(), []
    for select_list in select_lists:
        with connection.transaction():
            connection.execute(f"DECLARE export CURSOR FOR SELECT {select_list} FROM {NUMBERS}")
            values = []
            while rows := fetch_rows(connection, "FETCH 1 FROM export"):
                values += [row[0] for row in rows]
            results.append(values)
    return results


def test_cached_fetch_returns_all_rows_of_a_redeclared_held_cursor(start_cluster):
    results = read_held_cursors_with_asyncpg(start_cluster(node_count=1), ["sale_id", "item_id"])
    assert results == [EXPECTED_NUMBERS] * 2


def test_held_cursor_with_equal_columns_control(start_cluster):
    results = read_held_cursors_with_asyncpg(start_cluster(node_count=1), ["sale_id", "sale_id"])
    assert results == [EXPECTED_NUMBERS] * 2


def test_prepared_fetch_follows_a_redeclared_cursor(start_cluster):
    results = read_cursors_with_psycopg(start_cluster(node_count=1), ["number", "number, 'a'"])
    assert results == [EXPECTED_NUMBERS] * 2


def test_prepared_fetch_with_equal_columns_control(start_cluster):
    results = read_cursors_with_psycopg(start_cluster(node_count=1), ["number", "number"])
    assert results == [EXPECTED_NUMBERS] * 2
