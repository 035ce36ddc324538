"""Hooks of the system tests, which drive the release binary through real clients.

`run` in this directory starts them. `support` has their fixtures and shared functions.
"""

import os

import pytest
from durations import order_longest_first

pytest.register_assert_rewrite("support")
pytest_plugins = [
    "support.cluster",
    "support.datasets",
    "support.dbt",
    "support.disk_faults",
    "support.host_names",
    "support.programs",
    "support.shops",
    "support.stores",
]


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Order the selected cases, and give `xfail` to those that an `xfail_cases` marker names."""
    items[:] = order_longest_first(items, int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1")))
    for item in items:
        marker = item.get_closest_marker("xfail_cases")
        if marker and item.callspec.id in marker.args:
            item.add_marker(pytest.mark.xfail(**marker.kwargs))


@pytest.fixture(autouse=True)
def hide_previous_releases(request, monkeypatch):
    """Only the tests with the marker `upgrade` wait for the builds of the earlier releases."""
    if not request.node.get_closest_marker("upgrade"):
        for variable in ("PREVIOUS_RUMORDB", "RUMORDB_B7BC9374", "RUMORDB_629D09A"):
            monkeypatch.delenv(variable, raising=False)
