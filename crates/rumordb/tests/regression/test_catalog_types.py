"""The descriptions and the binary forms of catalog columns. Each expected value is that of PostgreSQL 15."""

import struct

from conftest import fetch_value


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
