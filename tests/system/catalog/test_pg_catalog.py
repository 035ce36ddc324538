"""The types and values of the columns of `pg_catalog`."""

import struct

import psycopg
import pytest
from support.cluster import fetch_rows, fetch_value


@pytest.mark.parametrize("vector", ["indkey::int2[]", "indkey"], ids=["cast", "control"])
def test_key_columns_of_an_index_start_at_subscript_zero(start_cluster, vector):
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE stock (store int, item int, PRIMARY KEY (store, item))")
    query = (
        f"SELECT ({vector})[0], ({vector})[1], array_position({vector}, 2::int2) "
        "FROM pg_index WHERE indrelid = 'stock'::regclass"
    )
    assert fetch_rows(cluster.connect(), query) == [(1, 2, 1)]


def test_array_from_a_vector_keeps_its_lower_bound(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements("CREATE TABLE stock (store int, item int, PRIMARY KEY (store, item))")
    connection = cluster.connect()
    source = "(SELECT indkey::int2[] AS keys FROM pg_index WHERE indrelid = 'stock'::regclass) i"
    for expression, expected in [
        ("keys", [1, 2]),
        ("pg_typeof(keys)::text", "smallint[]"),
        ("ARRAY[array_lower(keys, 1), array_upper(keys, 1)]", [0, 1]),
        ("(keys::int[])[0]", 1),
        ("keys[0:0]", [1]),
        ("(keys[1:])[1]", 2),
        ("(keys || 3::int2)[2]", 3),
        ("(array_remove(keys, 1::int2))[0]", 2),
        ("2 = ANY (keys)", True),
        ("coalesce(keys, ARRAY[1::int2])", [1, 2]),
        ("keys @> ARRAY[2::int2] AND keys <@ '{1,2,3}'", True),
        ("array_to_string(keys, ' ')", "1 2"),
        ("ARRAY(SELECT unnest(keys) ORDER BY 1)", [1, 2]),
        ("ARRAY(SELECT generate_subscripts(keys, 1) ORDER BY 1)", [0, 1]),
    ]:
        assert fetch_value(connection, f"SELECT {expression} FROM {source}") == expected, expression
    for expression in ["keys::text", "keys = '{1,2}'", "coalesce(keys, '{1}')"]:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(f"SELECT {expression} FROM {source}")
    mixed = "coalesce(keys, ARRAY[9::int2])"
    for expression in [f"({mixed})[0]", f"({mixed}::int[])[1]", f"array_lower({mixed}, 1)"]:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(f"SELECT {expression} FROM {source}")


def test_catalog_columns_have_the_types_and_binary_forms_of_postgresql(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_statements(
        "CREATE TABLE sales (store_id int, amount int, sale_id int, PRIMARY KEY (store_id, sale_id))"
    )
    connection = cluster.connect()
    query = b"""SELECT indkey, '7'::oidvector, typreceive, indpred, relacl, relfrozenxid
                FROM pg_index JOIN pg_class c ON c.oid = indrelid, pg_type WHERE relname = 'sales' AND typname = '_int4'"""
    text_result, binary_result = (
        connection.pgconn.exec_params(query, None, result_format=code) for code in (0, 1)
    )
    assert [text_result.ftype(index) for index in range(text_result.nfields)] == [
        22,
        30,
        24,
        194,
        1034,
        28,
    ]
    assert [text_result.get_value(0, index) for index in range(3)] == [b"1 3", b"7", b"array_recv"]
    function_oid = fetch_value(connection, "SELECT oid FROM pg_proc WHERE proname = 'array_recv'")
    assert [binary_result.get_value(0, index) for index in range(3)] == [
        struct.pack("!5i ih ih", 1, 0, 21, 2, 0, 2, 1, 2, 3),
        struct.pack("!5i ii", 1, 0, 26, 1, 0, 4, 7),
        struct.pack("!I", function_oid),
    ]
    assert len(binary_result.get_value(0, 5)) == 4
