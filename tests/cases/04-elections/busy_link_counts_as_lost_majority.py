"""With one node down, a follower takes its own busy link for a lost majority, and abandons every large write.

Input: three nodes whose peer connections carry 1 MB/s each. Node 1 leads, and node 2 is killed. One client then writes five values of 1 MB in turn through node 3, and imports 3 MB through it.
Expected: all succeed, since a majority is connected by links far above 64 KiB/s.
Actual: node 3's route query waits behind the write, so it answers 503. Each retry of the import repeats that.

With CASE_CONTROL=1 the client uses the leader.
"""
import contextlib
import os
import socket
import threading
import time

import harness

BYTES_PER_SECOND = 1_000_000
slow_node_ids = set()


def copy_bytes(source, destination, node_ids):
    with contextlib.suppress(OSError):
        while segment := source.recv(8192):
            if slow_node_ids & node_ids:
                time.sleep(len(segment) / BYTES_PER_SECOND)
            destination.sendall(segment)
    for connection in (source, destination):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def start_peer_proxy(cluster, node_id, peer_id):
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
                threading.Thread(target=copy_bytes, args=(source, destination, {node_id, peer_id}), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"--peer-route={peer_id}=127.0.0.1:{port}"


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    for node_id in cluster.node_ids:
        cluster.start_nodes(node_id, flags=[start_peer_proxy(cluster, node_id, peer_id) for peer_id in cluster.node_ids if peer_id != node_id])
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", 1)
    slow_node_ids.update(cluster.node_ids)
    cluster.kill_nodes(2)
    cluster.put_value("first", "1")
    time.sleep(1)
    entry_id = 1 if os.environ.get("CASE_CONTROL") else 3
    statuses = []
    for _ in range(5):
        status, content = cluster.send_request(entry_id, "PUT", "/v1/kv/large", os.urandom(1_000_000))
        statuses.append(content.get("error", {}).get("code", status))
        time.sleep(3)
    rows = "key,value\n" + "".join(f"row/{index:05},{os.urandom(500).hex()}\n" for index in range(3000))
    result = harness.run_command("import", "-", *cluster.get_endpoint_flags(entry_id), input_text=rows, check=False, kill_after=60)
    return statuses == [200] * 5 and result.returncode == 0, f"the writes get {statuses}, and the import has {harness.format_result(result)}"


harness.run_case(check_behavior, "five writes and an import succeed")
