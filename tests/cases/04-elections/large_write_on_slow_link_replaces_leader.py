"""A healthy leader is replaced while it replicates one large value over slow links, and the write times out.

Input: three healthy nodes whose peer connections carry 160 kB/s (1.3 Mbit/s). A client sends one value of 1 MB to the leader,
with the default timeout of 10 s. Its replication takes about 6.5 s, during which the followers receive bytes without a pause.
Expected: status 200 in the same term, as with commit 1ef112a (docs/reference/guarantees.md#fault-model).
Actual: after 5 s the leader logs "requests wait and nothing commits" and resigns. The transfer starts again, and the write gets 504.

With CASE_CONTROL=1 the links carry 400 kB/s, so the replication takes less than 5 s.
"""
import base64
import contextlib
import os
import socket
import threading
import time

import harness

BYTES_PER_SECOND = 400_000 if os.environ.get("CASE_CONTROL") == "1" else 160_000


def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        while segment := source.recv(16384):
            time.sleep(len(segment) / BYTES_PER_SECOND)
            destination.sendall(segment)
    for connection in (source, destination):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def start_peer_proxy(cluster, peer_id):
    port = harness.reserve_port()
    listener = socket.create_server(("127.0.0.1", port))

    def accept_connections():
        while True:
            inbound = listener.accept()[0]
            try:
                outbound = socket.create_connection(("127.0.0.1", cluster.peer_ports[peer_id]))
            except OSError:
                inbound.close()
                continue
            for source, destination in ((inbound, outbound), (outbound, inbound)):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_bytes, args=(source, destination), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"--peer-route={peer_id}=127.0.0.1:{port}"


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    for node_id in cluster.node_ids:
        cluster.start_nodes(node_id, flags=[start_peer_proxy(cluster, peer_id) for peer_id in cluster.node_ids if peer_id != node_id])
    cluster.require_ready(*cluster.node_ids)
    cluster.wait_until_signed()
    time.sleep(8)  # The idle cluster lengthens its timeouts, so that a busy host causes no election.
    before = cluster.get_status()
    value = base64.b64encode(os.urandom(750_000)).decode()
    body = {"client_id": "gate-17", "request_number": 1, "writes": [{"key": "manifest", "value": value}]}
    start_time = time.monotonic()
    status = cluster.send_request(before["leader_id"], "POST", "/v1/transactions", body)[0]
    elapsed_seconds, term = time.monotonic() - start_time, cluster.get_status()["term"]
    has_resigned = "nothing commits" in cluster.read_log(before["leader_id"])
    return status == 200 and not has_resigned, (f"status {status} after {elapsed_seconds:.1f} s; the term went from {before['term']} to {term}; "
                                                f"the leader {'reported a' if has_resigned else 'reported no'} stall")


harness.run_case(check_behavior, "status 200, and the leader reports no stall")
