"""The SQL and the till of docs/guide.md, run as they are printed."""

import os
import re
import subprocess
import sys
from decimal import Decimal
from pathlib import Path

from support.cluster import wait_until

GUIDE = (Path(__file__).parents[3] / "docs/guide.md").read_text()


def list_code_blocks(language):
    return re.findall(rf"```{language}\n(.*?)```", GUIDE, re.DOTALL)


def test_till_of_the_guide_sells_beside_a_partition_and_a_stopped_node(start_cluster):
    cluster = start_cluster(node_count=3)
    *setup_scripts, query = list_code_blocks("sql")
    cluster.run_statements(*setup_scripts)
    hosts = ",".join(node["address"] for node in cluster.nodes)
    dsn = re.search(r'TILL_DSN="(.*?)"', GUIDE)[1].replace("$HOSTS", hosts)

    def run_till():
        command = [sys.executable, "-c", *list_code_blocks("python")]
        subprocess.run(command, env={**os.environ, "TILL_DSN": dsn}, check=True, timeout=60)

    dashboard = cluster.connect(1, user="dashboard", password="change this dashboard password")

    def fetch_revenue():
        return sum(revenue for _, _, revenue in dashboard.execute(query))

    run_till()
    wait_until(lambda: fetch_revenue() == Decimal("8.20"))
    cluster.partition_nodes(0)
    run_till()
    cluster.heal_partition()
    wait_until(lambda: fetch_revenue() == Decimal("16.40"))
    cluster.kill_nodes(0)
    run_till()
    wait_until(lambda: fetch_revenue() == Decimal("24.60"))
