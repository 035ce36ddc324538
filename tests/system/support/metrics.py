"""The Prometheus metrics of a node."""

import urllib.request


def fetch_metrics(cluster, index):
    url = f"http://{cluster.nodes[index]['http_address']}/metrics"
    return urllib.request.urlopen(url, timeout=10).read().decode().splitlines()


def fetch_metric(cluster, index, name):
    """Return the value of the series `name`, which includes its labels and omits the prefix."""
    values = dict(line.rsplit(" ", 1) for line in fetch_metrics(cluster, index))
    return float(values[f"rumordb_{name}"])
