"""`json` and `jsonb` as parameters and results. json.slt compares their functions with PostgreSQL."""

import asyncio

import asyncpg
import pytest
from psycopg.types.json import Json, Jsonb
from support.cluster import get_dsn

DOCUMENT = {"tender": {"type": "card"}, "lines": [1, 2.5, None]}


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_psycopg_sends_and_receives_documents(start_cluster, placeholder):
    cursor = start_cluster(node_count=1).connect().cursor(binary=placeholder == "%b")
    query = "SELECT {0}::jsonb -> 'lines', {0}::json -> 'tender', {0}::jsonb @> {0}"
    parameters = [Jsonb(DOCUMENT), Json(DOCUMENT), Json(DOCUMENT), Jsonb({"lines": [2.5]})]
    row = cursor.execute(query.format(placeholder), parameters).fetchone()
    assert row == (DOCUMENT["lines"], DOCUMENT["tender"], True)


def test_asyncpg_infers_the_types_of_parameters(start_cluster):
    dsn = get_dsn(start_cluster(node_count=1))

    async def fetch_row():
        connection = await asyncpg.connect(dsn)
        query = "SELECT $1::jsonb -> $2, $1::jsonb @> $3, json_build_array($4::int)"
        row = await connection.fetchrow(query, '{"a":[1,2]}', "a", "{}", 7)
        await connection.close()
        return tuple(row)

    assert asyncio.run(fetch_row()) == ("[1, 2]", True, "[7]")


def test_negative_index_needs_no_space_after_the_operator(start_cluster):
    connection = start_cluster(node_count=1).connect()
    assert connection.execute("SELECT '[1, 2]'::jsonb->>-1").fetchone() == ("2",)
