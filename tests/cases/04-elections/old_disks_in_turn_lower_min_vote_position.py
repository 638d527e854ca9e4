"""K16. Old disks on a majority, one after another across reboots, lower the minimum vote position past a committed write.

Input: five nodes. A write commits on nodes 1 to 3. No log entries pass between nodes from then on, while nodes 1 to 3 in turn reboot with
a copy of their disk from before the write. The links then work again. Three old disks at a time are outside the fault model.
Expected: no read lacks the write; the cluster waits for an operator.
Actual: no log reaches the minimum vote positions, so the nodes lower them and serve the state before the write.
With CASE_CONTROL=1 node 3 reboots with its current disk."""
import contextlib
import os
import shutil
import socket
import threading

import harness

blocked_ids, data_connections = set(), []


def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        while segment := source.recv(65536):
            destination.sendall(segment)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def forward_connection(inbound, peer_id, port):
    with contextlib.suppress(OSError):
        if inbound.recv(64, socket.MSG_PEEK).startswith(b"GET /stream/data"):
            data_connections.append(inbound)
            if peer_id in blocked_ids:
                return inbound.close()
        outbound = socket.create_connection(("127.0.0.1", port))
        threading.Thread(target=copy_bytes, args=(outbound, inbound), daemon=True).start()
        copy_bytes(inbound, outbound)
    inbound.close()


def start_peer_proxy(cluster, peer_id):
    port = harness.reserve_port()
    listener = socket.create_server(("127.0.0.1", port))

    def accept_connections():
        while True:
            threading.Thread(target=forward_connection, args=(listener.accept()[0], peer_id, cluster.peer_ports[peer_id]), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return port


def block_entries(*node_ids):
    blocked_ids.update(node_ids)
    for connection in list(data_connections):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def check_behavior():
    cluster = harness.Cluster(5, "--insecure")
    ports = {node_id: start_peer_proxy(cluster, node_id) for node_id in cluster.node_ids}

    def start_node(node_id, host="a"):
        cluster.start_nodes(node_id, host=host, flags=[f"--peer-route={peer_id}=127.0.0.1:{port}" for peer_id, port in ports.items() if peer_id != node_id])

    for node_id in cluster.node_ids:
        start_node(node_id)
    cluster.require_ready(*cluster.node_ids)
    cluster.put_value("container", "first owner")
    for node_id in (1, 2, 3):
        cluster.stop_nodes(node_id)
        shutil.copytree(cluster.get_data_directory(node_id), cluster.directory / f"copy-{node_id}")
        start_node(node_id)
        cluster.require_ready(*cluster.node_ids)
    cluster.run_client("member", "transfer-leader", 3)
    block_entries(4, 5)
    is_written = harness.wait_until(lambda: cluster.send_request(3, "PUT", "/v1/kv/container?timeout=1s", "second owner")[0] == 200, 15)
    harness.require_setup(is_written, "a write on nodes 1 to 3", cluster.read_diagnostics(3)[-400:])
    block_entries(1, 2, 3)
    for node_id in (1, 2, 3):
        cluster.kill_nodes(node_id)
        if node_id != 3 or not os.environ.get("CASE_CONTROL"):
            shutil.rmtree(cluster.get_data_directory(node_id))
            (cluster.directory / f"copy-{node_id}").rename(cluster.get_data_directory(node_id))
        rejoin_count = cluster.read_log(node_id).count("msg=rejoined")
        start_node(node_id, host="b")
        has_rejoined = harness.wait_until(lambda: cluster.read_log(node_id).count("msg=rejoined") > rejoin_count, 15)
        harness.require_setup(has_rejoined, f"node {node_id} completes its recovery query", cluster.read_diagnostics(node_id)[-400:])
    blocked_ids.clear()
    value = harness.wait_until(lambda: cluster.send_request(1, "GET", "/v1/kv/container?timeout=1s")[1].get("value"), 20, 0.2)
    return value != "first owner", f"the read gives {value!r}; node 1 reports {cluster.send_request(1, 'GET', '/readyz')[1]}"


harness.run_case(check_behavior, "no read gives 'first owner'")
