"""asyncpg: the binary format, introspection of array types, COPY, cursors and a pool."""

import asyncio
from pathlib import Path

import asyncpg
from samples import COLUMN_COUNT, NULLS, SCHEMA, VALUES

MIGRATIONS = Path("migrations.sql").read_text().splitlines()


async def check_types(connection: asyncpg.Connection) -> None:
    placeholders = ", ".join(f"${index + 1}" for index in range(COLUMN_COUNT))
    expected_rows = [(1, *VALUES), (2, *NULLS), (3, *VALUES)]
    await connection.executemany(f"INSERT INTO samples VALUES ({placeholders})", expected_rows[:2])
    print(await connection.copy_records_to_table("samples", records=expected_rows[2:]))
    statement = await connection.prepare("SELECT * FROM samples WHERE id >= $1 ORDER BY id")
    assert [tuple(row) for row in await statement.fetch(1)] == expected_rows
    print(statement.get_parameters(), *statement.get_attributes(), sep="\n")
    for (name, _), value in zip(statement.get_attributes()[1:], VALUES, strict=True):
        query = f"SELECT array_agg({name}) FROM samples WHERE {name} = ANY($1)"
        assert await connection.fetchval(query, [value, None]) == [value, value], name
    print(await connection.fetch("SELECT * FROM unnest($1::int[], $2::text[])", [1, 2], ["a", "b"]))


async def check_failure(connection: asyncpg.Connection) -> None:
    try:
        async with connection.transaction():
            await connection.execute("DELETE FROM samples WHERE id = $1", 1)
            await connection.execute("UPDATE samples SET bigint_value = $1", -1)
    except asyncpg.CheckViolationError as error:
        print(error.sqlstate)
    async with connection.transaction():
        cursor = connection.cursor("SELECT id FROM samples ORDER BY id", prefetch=2)
        assert [row["id"] async for row in cursor] == [1, 2, 3]


async def check_cached_statement(connection: asyncpg.Connection) -> None:
    for key, migration in enumerate(MIGRATIONS):
        await connection.execute(migration)
        print(await connection.fetch("INSERT INTO migrated (id) VALUES ($1) RETURNING *", key))
        print(await connection.fetch("SELECT * FROM migrated WHERE id = $1", key))
        print(await connection.fetch("SELECT *, $1 FROM migrated ORDER BY id", "constant"))


async def run_checks() -> None:
    async with asyncpg.create_pool() as pool:
        await pool.execute(SCHEMA)
        for run_check in [check_types, check_failure, check_cached_statement]:
            async with pool.acquire() as connection:
                await run_check(connection)


asyncio.run(run_checks())
