"""ADBC: ingestion in each mode, Arrow results, parameters and metadata."""

import pyarrow
from adbc_driver_postgresql import dbapi
from samples import NULLS, SCHEMA, VALUES

with dbapi.connect("postgresql://") as connection, connection.cursor() as cursor:
    cursor.executescript(SCHEMA)
    schema = connection.adbc_get_table_schema("samples")
    print(schema)
    # The driver reads NUMERIC and UUID as opaque types, and writes decimals and bytes.
    types = {
        "numeric_value": pyarrow.decimal128(12, 3),
        "unconstrained_value": pyarrow.decimal128(12, 6),
        "uuid_value": pyarrow.binary(16),
        "interval_value": pyarrow.duration("us"),
    }
    schema = pyarrow.schema((field.name, types.get(field.name, field.type)) for field in schema)
    rows = [(1, *(getattr(value, "bytes", value) for value in VALUES)), (2, *NULLS)]
    samples = pyarrow.table(list(zip(*rows, strict=True)), schema=schema)
    print(cursor.adbc_ingest("samples", samples, mode="append"))
    print(cursor.execute("SELECT * FROM samples ORDER BY id").fetch_arrow_table().to_pylist())

    sales = pyarrow.table({"id": range(2000), "price": [index / 4 for index in range(2000)]})
    cursor.adbc_ingest("sales", sales, mode="create")
    cursor.adbc_ingest("sales", sales[:1000], mode="replace")
    cursor.adbc_ingest("sales", sales[1000:], mode="create_append")
    cursor.executemany("UPDATE sales SET price = $1 WHERE id = $2", [(7.5, 1), (8.5, 2)])
    connection.commit()
    try:
        cursor.execute("SELECT absent FROM sales")
    except dbapi.ProgrammingError as error:
        print(error.sqlstate)
        connection.rollback()
    print(cursor.execute("SELECT count(*), sum(price) FROM sales WHERE id > $1", [0]).fetchall())
    print(cursor.adbc_execute_schema("SELECT * FROM sample_texts"))
    for name in ["samples", "Order Lines", "sample_texts"]:
        objects = connection.adbc_get_objects(
            catalog_filter="rumordb", db_schema_filter="public", table_name_filter=name
        )
        [table] = objects.read_all().to_pylist()[0]["catalog_db_schemas"][0]["db_schema_tables"]
        # The driver's queries have no ORDER BY.
        print(table["table_type"], sorted(map(str, table["table_columns"])))
        for constraint in table["table_constraints"]:
            if constraint["constraint_type"] == "PRIMARY KEY":
                print(sorted(constraint["constraint_column_names"]))
    cursor.adbc_ingest("staged", sales[:10], temporary=True)
    print(cursor.execute("SELECT count(*) FROM sales JOIN staged USING (id)").fetchall())
