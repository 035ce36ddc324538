"""Assignments of `ARRAY[...]` whose elements have a type that no array can have."""

import pytest
from support.cluster import fetch_value


def check_assignment(start_cluster, column_type, expression, expected_text):
    connection = start_cluster(1).connect()
    connection.execute(f"""
        CREATE TABLE items (id int PRIMARY KEY, price numeric(6, 2), country char(2), details jsonb, elements {column_type});
        INSERT INTO items VALUES (1, 1.5, 'FI', '{{"size": 1}}')""")
    connection.execute(f"UPDATE items SET elements = {expression} WHERE id = 1")
    assert fetch_value(connection, "SELECT elements::text FROM items") == expected_text


@pytest.mark.parametrize(
    ("column_type", "expression", "expected_text"),
    [
        ("float8[]", "ARRAY[price / 2, price / 4]", "{0.75,0.375}"),
        ("float8[]", "ARRAY[1e-40, -1]", "{1e-40,-1}"),
        ("float8[]", "ARRAY['NaN', -1.5]", "{NaN,-1.5}"),
        ("text[]", "ARRAY[price, price]", "{1.50,1.50}"),
        ("text[]", "ARRAY[country, 'SE']", "{FI,SE}"),
        ("text[]", "ARRAY[details -> 'size', details -> 'size']", "{1,1}"),
    ],
    ids=["quotients", "small_float", "nan", "numeric_texts", "padded_texts", "documents"],
)
def test_array_constructor_is_assigned(start_cluster, column_type, expression, expected_text):
    check_assignment(start_cluster, column_type, expression, expected_text)


def test_array_constructor_is_assigned_control(start_cluster):
    check_assignment(start_cluster, "float8[]", "ARRAY[price / 2]", "{0.75}")
