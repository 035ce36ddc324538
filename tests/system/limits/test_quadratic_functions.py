"""A timeout ends a call whose cost is the product of the sizes of its arguments."""

import time

import pytest
from support.cluster import fetch_value
from support.connections import create_ordinary_role, try_statement

NUMBERS = "ARRAY(SELECT generate_series(1, 300000))"
CALLS = {
    "array_overlap": f"{NUMBERS} && ARRAY(SELECT generate_series(400001, 700000))",
    "jsonb_any_key": """(SELECT jsonb_agg(n::text) FROM generate_series(1, 100000) n)
                        ?| ARRAY(SELECT 'x' || generate_series(1, 100000))""",
    "jsonb_remove_keys": """(SELECT jsonb_agg(n::text) FROM generate_series(1, 200000) n)
                            - ARRAY(SELECT 'x' || generate_series(1, 200000))""",
    "regexp_replace": "regexp_replace(repeat('A', 300000), '.*[^A-Z]|[A-Z]', '', 'g')",
    "regexp_count": "regexp_count(repeat('A', 300000), '.*[^A-Z]|[A-Z]')",
    "regexp_groups": "regexp_match(repeat('A', 300000), '^(A|A.*B)*$')",
    "array_containment": f"{NUMBERS} @> {NUMBERS}",
    "btrim": "btrim(repeat('ä', 700000), repeat('ö', 700000) || 'ä')",
    "strpos": "strpos(repeat('a', 10000000), repeat('a', 300000) || 'b')",
    "control_like": "repeat('a', 500000) LIKE '%' || repeat('a_', 20000) || 'b%'",
}


@pytest.mark.load_sensitive
@pytest.mark.parametrize("name", CALLS)
def test_timeout_frees_the_thread_of_a_quadratic_call(start_cluster, name):
    cluster = start_cluster(1)
    analyst = create_ordinary_role(cluster)
    analyst.execute("SET statement_timeout = '1s'")
    try_statement(analyst, f"SELECT {CALLS[name]}")
    time.sleep(2)
    start_cpu_seconds = cluster.get_cpu_seconds()
    time.sleep(3)
    assert cluster.get_cpu_seconds() - start_cpu_seconds < 0.5


def test_functions_with_long_arguments_return_their_results(start_cluster):
    connection, padding = start_cluster(1).connect(), "ö" * 100
    cases = {
        f"btrim('äöaöbä', '{padding}ä')": "aöb",
        f"ltrim('äöaöbä', '{padding}ä')": "aöbä",
        f"rtrim('äöaöbä', '{padding}ä')": "äöaöb",
        f"strpos('äa{padding}b', '{padding}b')": 3,
        f"strpos('{padding}', '{padding}b')": 0,
        f"""ARRAY(SELECT strpos(text, part) FROM (VALUES ('a', ''), ('', ''), (NULL, 'a'), ('a', NULL),
            ('a{padding}', '{padding}')) AS pairs (text, part))""": [1, 1, None, None, 2],
        """'{"a": "b"}'::jsonb ?| ARRAY['b', NULL]""": False,
        """'{"a": 1, "b": 2}'::jsonb ?& ARRAY['b', 'a', 'a', NULL]""": True,
        """'["a", "a"]'::jsonb ?& ARRAY['a', 'b']""": False,
        """'"a"'::jsonb ?| ARRAY['b', 'a']""": True,
        "'[]'::jsonb ?& '{}'": True,
        "'[]'::jsonb ?| '{}'": False,
        "ARRAY[1, NULL] && ARRAY[2, NULL]": False,
    }
    assert {call: fetch_value(connection, f"SELECT {call}") for call in cases} == cases
