"""Fields that `to_date` and `to_timestamp` must combine. The expected values are PostgreSQL 15's."""

import pytest
from support.connections import FEATURE_NOT_SUPPORTED, fetch_rows_or_sqlstate

INVALID_DATETIME_FORMAT = "22007"
TIME_TEMPLATE = "YYYY-MM-DD HH24:MI:SS"


def evaluate_expression(start_cluster, expression):
    """Return the text of `expression`, or the SQLSTATE of its error."""
    connection = start_cluster(node_count=1).connect()
    result = fetch_rows_or_sqlstate(connection, f"SELECT ({expression})::text")
    return result if isinstance(result, str) else result[0][0]


@pytest.mark.parametrize(
    ("expression", "expected_result"),
    [
        ("to_date('2026-10 Wed', 'IYYY-IW Dy')", "2026-03-04"),
        ("to_date('2026-10', 'YYYY-IW')", INVALID_DATETIME_FORMAT),
        (
            f"to_timestamp('2026-03-04 15:12:02.020.001230', '{TIME_TEMPLATE}.MS.US')",
            "2026-03-04 15:12:02.02123+00",
        ),
    ],
    ids=["weekday_name", "calendar_year_with_iso_week", "milliseconds_and_microseconds"],
)
def test_template_field_is_not_discarded(start_cluster, expression, expected_result):
    result = evaluate_expression(start_cluster, expression)
    assert result in (expected_result, FEATURE_NOT_SUPPORTED)


@pytest.mark.parametrize(
    ("expression", "expected_result"),
    [
        ("to_date('2026-10 3', 'IYYY-IW ID')", "2026-03-04"),
        ("to_date('2026-10', 'IYYY-IW')", "2026-03-02"),
        (
            f"to_timestamp('2026-03-04 15:12:02.021230', '{TIME_TEMPLATE}.US')",
            "2026-03-04 15:12:02.02123+00",
        ),
    ],
    ids=["weekday_number", "iso_year_with_iso_week", "microseconds"],
)
def test_template_field_control(start_cluster, expression, expected_result):
    assert evaluate_expression(start_cluster, expression) == expected_result
