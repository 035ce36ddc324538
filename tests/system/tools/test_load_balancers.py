"""Cancel requests that reach another node than their connection."""

import socket
import threading
from contextlib import suppress

import psycopg
import pytest


def check_cancel_request(cluster, target_index):
    """Run a long query at node 0, and send its CancelRequest to node `target_index`, as a Service can."""
    target = cluster.connect(target_index).info
    backend = cluster.connect(0).info
    proxy = socket.create_server(("127.0.0.1", 0))

    def forward_bytes(source, destination):
        with suppress(OSError):
            while data := source.recv(65536):
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)

    def accept_connections(addresses):
        with suppress(OSError):
            for address in addresses:
                client, server = proxy.accept()[0], socket.create_connection(address)
                for pair in [(client, server), (server, client)]:
                    threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    addresses = [(backend.host, backend.port), (target.host, target.port)]
    threading.Thread(target=accept_connections, args=(addresses,), daemon=True).start()
    with proxy:
        connection = cluster.connect(host="127.0.0.1", port=proxy.getsockname()[1])
        connection.execute("SET statement_timeout = '10s'")
        threading.Timer(1, connection.cancel_safe).start()
        with pytest.raises(psycopg.errors.QueryCanceled, match="user request"):
            connection.execute("SELECT max(md5(id::text)) FROM generate_series(1, 10000000000) id")


def test_cancel_request_through_a_load_balancer_cancels_the_query(start_cluster):
    """If the Service of packaging/kubernetes/rumordb.yaml gets `sessionAffinity: ClientIP` instead, remove this test."""
    check_cancel_request(start_cluster(3), target_index=1)


def test_cancel_request_through_a_load_balancer_cancels_the_query_control(start_cluster):
    check_cancel_request(start_cluster(3), target_index=0)
