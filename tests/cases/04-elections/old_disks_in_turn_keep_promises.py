"""Old disks in turn lose no write within the fault model, and three that the nodes can detect stop the cluster.

Input: five nodes. Node 3 leads and replicates a write. No log entries pass between nodes from then on, while nodes 1 to 3 restart in turn,
some with a copy of their disk from before the write. The links then work again. There are three histories:
  minority: the write commits on nodes 1 to 3. All three reboot, and nodes 1 and 2 have old disks. Every node must return the write.
  uncommitted: the write reaches only nodes 2 and 3. All three reboot, and nodes 2 and 3 have old disks. The cluster must resume without an operator.
  detected: the write commits on nodes 1 to 3. All three have old disks, and keep their sync markers. No read may lack the write.
Three old disks across reboots are outside the fault model, since they can equal the second history (docs/reference/guarantees.md#fault-model).
With CASE_CONTROL=1 no disk is old."""
import contextlib
import os
import shutil
import socket
import threading

import harness

IS_CONTROL = bool(os.environ.get("CASE_CONTROL"))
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


def run_history(unreached_ids: tuple[int, ...], old_disk_ids: tuple[int, ...], host: str) -> harness.Cluster:
    """Returns the cluster after the restarts, with working links. Another host than "a" stands for a reboot."""
    cluster = harness.Cluster(5, "--insecure")
    ports = {node_id: start_peer_proxy(cluster, node_id) for node_id in cluster.node_ids}

    def start_node(node_id: int, host: str = "a") -> None:
        cluster.start_nodes(node_id, host=host, flags=[f"--peer-route={peer_id}=127.0.0.1:{port}" for peer_id, port in ports.items() if peer_id != node_id])

    def is_written() -> bool:
        return cluster.send_request(3, "PUT", "/v1/kv/container?timeout=1s", "second owner")[0] == 200

    def is_logged(node_id: int) -> bool:
        return any(b"second owner" in path.read_bytes() for path in cluster.get_data_directory(node_id).glob("wal/*.segment"))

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
    block_entries(*unreached_ids)
    if len(unreached_ids) < 3:
        harness.require_setup(harness.wait_until(is_written, 15), "a write on nodes 1 to 3", cluster.read_diagnostics(3)[-400:])
    else:
        harness.require_setup(not is_written() and is_logged(2) and not is_logged(1), "an uncommitted write on nodes 2 and 3", cluster.read_diagnostics(3)[-400:])
    block_entries(1, 2, 3)
    for node_id in (1, 2, 3):
        cluster.kill_nodes(node_id)
        if node_id in old_disk_ids and not IS_CONTROL:
            shutil.rmtree(cluster.get_data_directory(node_id))
            (cluster.directory / f"copy-{node_id}").rename(cluster.get_data_directory(node_id))
        rejoin_count = cluster.read_log(node_id).count("msg=rejoined")
        start_node(node_id, host)
        has_rejoined = harness.wait_until(lambda: cluster.read_log(node_id).count("msg=rejoined") > rejoin_count, 3 if host == "a" else 15)
        harness.require_setup(has_rejoined or host == "a", f"node {node_id} completes its recovery query", cluster.read_diagnostics(node_id)[-400:])
    blocked_ids.clear()
    return cluster


def read_values(cluster: harness.Cluster) -> set[str | None]:
    """Returns the values that the five nodes give within 20 s, with None for a node that gives none, and stops them."""
    values = dict.fromkeys(cluster.node_ids)

    def read_missing_values() -> bool:
        for node_id in cluster.node_ids:
            values[node_id] = values[node_id] or cluster.send_request(node_id, "GET", "/v1/kv/container?timeout=500ms")[1].get("value")
        return all(values.values())

    harness.wait_until(read_missing_values, 20, 0.2)
    cluster.kill_nodes()
    return set(values.values())


def check_behavior() -> tuple[bool, str]:
    minority = read_values(run_history(unreached_ids=(4, 5), old_disk_ids=(1, 2), host="b"))
    uncommitted = read_values(run_history(unreached_ids=(1, 4, 5), old_disk_ids=(2, 3), host="b"))
    detected = read_values(run_history(unreached_ids=(4, 5), old_disk_ids=(1, 2, 3), host="a"))
    is_correct = minority == {"second owner"} and uncommitted in ({"first owner"}, {"second owner"}) and "first owner" not in detected
    return is_correct, f"the reads give {minority} after a minority of old disks, {uncommitted} after an uncommitted write, and {detected} after three detected old disks"


harness.run_case(check_behavior, "no read lacks a committed write, and the cluster resumes within the fault model")
