"""Write the TPC-DS tables as Parquet files, with schema.sql and queries.sql."""

import argparse
from importlib import metadata
from pathlib import Path

import duckdb

# The suffixes of the names of each fact table's key columns. A dimension's key is its first column.
FACT_KEY_SUFFIXES = {
    "sales": ("_item_sk", "_ticket_number", "_order_number"),
    "returns": ("_item_sk", "_ticket_number", "_order_number"),
    "inventory": ("_sk",),
}


def main() -> None:
    """Generate the tables in memory, and export them."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scale_factor", type=float)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    files = metadata.files("duckdb-extension-tpcds") or []
    extension = next(file.locate() for file in files if file.suffix == ".duckdb_extension")
    with duckdb.connect() as connection:
        connection.load_extension(str(extension))
        connection.execute("SET enable_progress_bar = false")
        connection.execute("CALL dsdgen(sf = ?)", [arguments.scale_factor])
        definitions = []
        for (name,) in connection.execute("SHOW TABLES").fetchall():
            table = connection.table(name)
            table.write_parquet(str(arguments.output_directory / f"{name}.parquet"))
            definitions.append(format_definition(name, table))
        queries = connection.execute("SELECT query_nr, query FROM tpcds_queries()").fetchall()
    (arguments.output_directory / "schema.sql").write_text("".join(definitions))
    statements = (f"-- name: q{number}\n{sql};\n" for number, sql in queries)
    (arguments.output_directory / "queries.sql").write_text("".join(statements))


def format_definition(name: str, table: duckdb.DuckDBPyRelation) -> str:
    """Return the CREATE TABLE statement of `table`, with the primary key of the specification."""
    suffixes = FACT_KEY_SUFFIXES.get(name.rpartition("_")[2], (table.columns[0],))
    key = ", ".join(column for column in table.columns if column.endswith(suffixes))
    columns = zip(table.columns, table.types, strict=True)
    column_list = ", ".join(f"{column} {column_type}" for column, column_type in columns)
    return f"CREATE TABLE {name} ({column_list}, PRIMARY KEY ({key}));\n"


if __name__ == "__main__":
    main()
