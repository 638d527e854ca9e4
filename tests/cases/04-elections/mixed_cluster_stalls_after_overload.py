"""After an overload of a current leader's links, writes through followers of the previous release keep failing.

Input: three nodes, of which nodes 2 and 3 run 0.2.0. Each peer connection of the leader, node 1, carries 40 kB/s. For 20 s, 45 clients write values of 20 kB with a timeout of 3 s. Then they stop.
Expected: a small write soon succeeds on each node, as in former_leader_forwards_behind_old_entries.
Actual: with followers of 0.1.0, the writes through some nodes still failed 25 s after the overload.
With CASE_CONTROL=1 there is one client, which leaves no queue. The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
import contextlib
import os
import socket
import sys
import threading
import time

import harness

BYTES_PER_SECOND = 40_000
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
    new_binary, old_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(old_binary, "the path of release 0.2.0 in LEDGERKV_TEST_PREVIOUS_BINARY", old_binary)
    sys.argv[1] = old_binary
    cluster = harness.Cluster(3, "--insecure")
    for node_id in reversed(cluster.node_ids):
        sys.argv[1] = new_binary if node_id == 1 else old_binary
        cluster.start_nodes(node_id, flags=[start_peer_proxy(cluster, node_id, peer_id) for peer_id in cluster.node_ids if peer_id != node_id])
    cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", "1")
    slow_node_ids.add(1)
    stop_event = threading.Event()

    def write_values(client_index):
        while not stop_event.wait(0.2):
            cluster.send_request(client_index % 3 + 1, "PUT", f"/v1/kv/{client_index}?timeout=3s", os.urandom(20_000))

    for client_index in range(1 if os.environ.get("CASE_CONTROL") else 45):
        threading.Thread(target=write_values, args=(client_index,), daemon=True).start()
    time.sleep(20)
    stop_event.set()
    stop_time = time.monotonic()
    statuses = {}

    def write_on_each_node():
        statuses.update({node_id: cluster.send_request(node_id, "PUT", "/v1/kv/small?timeout=1s", b"1")[0] for node_id in cluster.node_ids})
        return set(statuses.values()) == {200}

    has_recovered = harness.wait_until(write_on_each_node, 25)
    return has_recovered, f"writes {'succeed' if has_recovered else 'still fail'} {time.monotonic() - stop_time:.0f} s after the overload; statuses by node: {statuses}; leader: {cluster.get_status().get('leader_id')}"


harness.run_case(check_behavior, "each node commits a write within 25 s after the overload")
