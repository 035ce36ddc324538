"""COPY in the Arrow format stores the values of unusual types, or refuses them."""

import io
from decimal import Decimal

import psycopg
import pyarrow
import pytest
from support.cluster import fetch_value


def copy_value(start_cluster, array, column_type):
    """Copy the only value of `array` into a column of `column_type`, and return the stored one."""
    connection = start_cluster(node_count=1).connect()
    connection.execute(f"CREATE TABLE samples (id int PRIMARY KEY, value {column_type})")
    table, stream = pyarrow.table({"id": [1], "value": array}), io.BytesIO()
    with pyarrow.ipc.new_stream(stream, table.schema) as writer:
        writer.write_table(table)
    with connection.cursor().copy("COPY samples FROM STDIN (FORMAT arrow)") as copy:
        copy.write(stream.getvalue())
    return fetch_value(connection, "SELECT value FROM samples")


def test_decimal_with_a_negative_scale_becomes_an_equal_double(start_cluster):
    array = pyarrow.array([Decimal(1200)], pyarrow.decimal128(5, -2))
    assert copy_value(start_cluster, array, "float8") == 1200


def test_decimal_with_a_negative_scale_becomes_an_equal_double_control(start_cluster):
    array = pyarrow.array([Decimal(1200)], pyarrow.decimal128(5, 0))
    assert copy_value(start_cluster, array, "float8") == 1200


def test_list_of_untyped_nulls_is_stored(start_cluster):
    array = pyarrow.array([[None] * 1000])
    assert copy_value(start_cluster, array, "text[]") == [None] * 1000


def test_list_of_untyped_nulls_is_stored_control(start_cluster):
    array = pyarrow.array([[None] * 1000], pyarrow.list_(pyarrow.string()))
    assert copy_value(start_cluster, array, "text[]") == [None] * 1000


def test_list_of_more_untyped_nulls_than_fit_in_memory_is_refused(start_cluster):
    element_count = (1 << 31) - 1
    elements = pyarrow.Array.from_buffers(pyarrow.null(), element_count, [None])
    array = pyarrow.LargeListArray.from_arrays([0, element_count], elements)
    with pytest.raises(psycopg.errors.OutOfMemory):
        copy_value(start_cluster, array, "text[]")


@pytest.mark.parametrize("column_type", ["text", "date", "text[]"])
def test_union_is_refused(start_cluster, column_type):
    array = pyarrow.UnionArray.from_sparse(pyarrow.array([0], pyarrow.int8()), [pyarrow.array([1])])
    if column_type == "text[]":
        array = pyarrow.ListArray.from_arrays([0, 1], array)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="unions"):
        copy_value(start_cluster, array, column_type)
