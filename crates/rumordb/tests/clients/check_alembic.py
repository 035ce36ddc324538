"""Migrates a table with Alembic's operations, and compares the result with the intended model."""

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations

model = sa.MetaData()
products = sa.Table(
    "products",
    model,
    sa.Column("id", sa.Integer, primary_key=True, autoincrement=False),
    sa.Column(
        "label", sa.String(20), server_default="green tea", comment="On the shelf", index=True
    ),
    sa.Column("stock", sa.Integer, nullable=False, server_default="0"),
    schema="shop",
)

with sa.create_engine("postgresql+psycopg://").connect() as connection:
    context = MigrationContext.configure(connection, opts={"include_schemas": True})
    operations = Operations(context)
    operations.execute("CREATE SCHEMA shop")
    items = operations.create_table(
        "items",
        sa.Column("note", sa.Text, nullable=False),
        sa.Column("id", sa.Integer, primary_key=True, autoincrement=False),
        sa.Column("name", sa.String(5)),
        schema="shop",
    )
    operations.bulk_insert(items, [{"note": "old", "id": 1, "name": "tea"}])
    operations.rename_table("items", "products", schema="shop")
    connection.commit()
    print(sorted(difference[0] for difference in compare_metadata(context, model)))

    with operations.batch_alter_table("products", schema="shop") as table:
        table.drop_column("note")
        table.alter_column(
            "name",
            new_column_name="label",
            type_=sa.String(20),
            server_default="green tea",
            comment="On the shelf",
        )
        table.add_column(sa.Column("stock", sa.Integer, nullable=False, server_default="0"))
        table.create_index("ix_shop_products_label", ["label"])
    connection.commit()
    connection.execute(products.insert().values(id=2))
    print(
        compare_metadata(context, model), connection.execute(products.select().order_by("id")).all()
    )
