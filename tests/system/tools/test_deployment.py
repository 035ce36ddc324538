"""The files in packaging/, as far as they run without a container runtime, Kubernetes and Grafana."""

import json
import os
import re
import subprocess
import urllib.parse
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

import psycopg
import pytest
import yaml
from support.cluster import fetch_value, get_binary_path, wait_until

ROOT = Path(__file__).parents[3]
PROMETHEUS_ADDRESS = "127.0.0.1:9090"


def fetch_text(url):
    """Return the body of `url`, or None after an error."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with suppress(OSError), opener.open(url, timeout=10) as response:
        return response.read().decode()
    return None


def start_process(stack, arguments, **options):
    """Start a process that ends with the ExitStack `stack`."""
    process = stack.enter_context(subprocess.Popen(arguments, **options))
    stack.callback(process.kill)
    return process


def test_pods_form_a_cluster_and_one_rejoins_at_a_new_address(tmp_path, hosts_file, monkeypatch):
    documents = yaml.safe_load_all((ROOT / "packaging/kubernetes/rumordb.yaml").read_text())
    [specification] = [item["spec"] for item in documents if item["kind"] == "StatefulSet"]
    [container] = specification["template"]["spec"]["containers"]
    ports = {port["name"]: port["containerPort"] for port in container["ports"]}
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/rumordb").symlink_to(Path(get_binary_path()).resolve())
    monkeypatch.setenv("PATH", f"{tmp_path / 'bin'}:{os.environ['PATH']}")
    script = re.search(
        r"```sh\n(domain=.*?)```", (ROOT / "docs/deployment.md").read_text(), re.DOTALL
    )[1]
    # The pods share this machine, so each gets its own data directory and a part of the memory.
    overrides = "sed -i -e 's|/var/lib/rumordb|../../data|' -e '1i memory_limit_mib = 512' shop/n?/node.toml\n"
    assert "/var/lib/rumordb" in [mount["mountPath"] for mount in container["volumeMounts"]]
    subprocess.run(
        ["sh", "-euc", script.replace("mkdir", overrides + "mkdir")], cwd=tmp_path, check=True
    )
    addresses = [f"127.0.7.{number}" for number in (1, 2, 3)]
    names = [
        f"rumordb-{index}.{specification['serviceName']}.shop.svc.cluster.local"
        for index in range(specification["replicas"])
    ]

    def publish_addresses():
        hosts_file.write_text("".join(map("{} {}\n".format, addresses, names)))

    def start_pod(index):
        arguments = [
            text.replace("/run/secrets/rumordb", str(tmp_path / "archives")).replace(
                "/etc/rumordb", str(tmp_path / f"pod{index}/config")
            )
            for text in container["command"]
        ]
        environment = {**os.environ, "POD_NAME": f"rumordb-{index}", "POD_IP": addresses[index]}
        return start_process(stack, arguments, env=environment)

    def is_ready(address):
        probe = container["readinessProbe"]["httpGet"]
        return fetch_text(f"http://{address}:{ports[probe['port']]}{probe['path']}")

    def connect_pod(index):
        password = (tmp_path / "shop/n0/password").read_text().strip()
        return psycopg.connect(
            host=names[index], port=ports["sql"], user="rumordb", password=password, autocommit=True
        )

    with ExitStack() as stack:
        publish_addresses()
        pods = [start_pod(index) for index in range(3)]
        wait_until(lambda: all(map(is_ready, addresses)), 90)
        connection = stack.enter_context(connect_pod(0))
        connection.execute("CREATE TABLE sales AS SELECT 1 AS id")
        pods[2].terminate()
        assert pods[2].wait(60) == 0
        connection.execute("INSERT INTO sales VALUES (2)")
        addresses[2] = "127.0.7.9"
        start_pod(2)
        wait_until(lambda: fetch_text(f"http://{addresses[2]}:{ports['http']}/metrics"), 60)
        publish_addresses()
        wait_until(lambda: is_ready(addresses[2]), 90)
        moved = stack.enter_context(connect_pod(2))
        wait_until(lambda: fetch_value(moved, "SELECT count(*) FROM sales") == 2)


def test_alerts_and_panels_evaluate_in_prometheus(start_cluster, tmp_path):
    cluster, alerts_path = start_cluster(3), ROOT / "packaging/monitoring/alerts.yaml"
    cluster.run_statements("CREATE TABLE sales AS SELECT 1 AS id")
    with pytest.raises(psycopg.errors.DivisionByZero):
        cluster.connect().execute("SELECT 1 / 0")
    targets = [f"{node['address']}:9433" for node in cluster.nodes]
    panels = json.loads((ROOT / "packaging/monitoring/dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    rules = yaml.safe_load(alerts_path.read_text())["groups"][0]["rules"]
    expressions = " ".join(queries + [rule["expr"] for rule in rules])
    used_names = set(re.findall(r"(rumordb_\w+?)(?:_total|_bucket|_count)?\b", expressions))
    assert used_names <= set(
        re.findall(r"# TYPE (\w+)", fetch_text(f"http://{targets[0]}/metrics"))
    )
    config = {
        "global": {"scrape_interval": "2s", "evaluation_interval": "1s"},
        "rule_files": [str(alerts_path)],
        "scrape_configs": [{"job_name": "rumordb", "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "prometheus.yml").write_text(yaml.safe_dump(config))

    def fetch_series(query):
        text = fetch_text(
            f"http://{PROMETHEUS_ADDRESS}/api/v1/query?query={urllib.parse.quote(query)}"
        )
        return json.loads(text)["data"]["result"] if text else []

    def list_alerts():
        return {series["metric"]["alertname"] for series in fetch_series("ALERTS")}

    with ExitStack() as stack:
        start_process(
            stack, ["prometheus", f"--web.listen-address={PROMETHEUS_ADDRESS}"], cwd=tmp_path
        )
        wait_until(lambda: all(map(fetch_series, queries)), 90, "each panel has data")
        wait_until(
            lambda: not any(fetch_series(rule["expr"]) for rule in rules), 60, "no alert applies"
        )
        cluster.kill_nodes(1, 2)
        cluster.connect(options="-c rumordb.session_token=").execute("INSERT INTO sales VALUES (2)")
        names = [
            "ScrapeFailing",
            "NodesDown",
            "CommitsUnreplicated",
            "DataUnderReplicated",
        ]
        wait_until(
            lambda: {f"Rumordb{name}" for name in names} <= list_alerts(),
            60,
            "the outage raises its alerts",
        )
