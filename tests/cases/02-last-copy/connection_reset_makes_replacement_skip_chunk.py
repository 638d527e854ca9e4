"""A broken connection makes a new node skip an intact chunk.

Input: one node without an archive has lost four chunks. It is moved with "member replace 1" over a link that breaks some connections for 15 s.
Expected: node 2 skips only "a chunk that no peer has" (docs/internals/recovery.md), so it gets every file of node 1.
Actual: one failed transfer of a chunk that node 1 cannot authenticate as a whole makes node 2 skip it. Node 1 is removed with the only copy.
CASE_CONTROL=1 breaks no connection."""
import contextlib
import random
import socket
import threading
import time

import harness
from transient_read_error_makes_replacement_skip_chunks import IS_CONTROL, count_histories, list_chunk_paths, start_cluster_with_history

MEAN_BYTES_PER_FAILURE = 200_000


def start_lossy_proxy(upstream_port, deadline):
    """Returns the port of a TCP proxy that closes random connections until the monotonic time deadline."""
    listener = socket.create_server(("127.0.0.1", harness.reserve_port()))

    def forward_bytes(source, destination):
        with contextlib.suppress(OSError):
            while (content := source.recv(16384)) and (time.monotonic() > deadline or random.random() > len(content) / MEAN_BYTES_PER_FAILURE):
                destination.sendall(content)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            with contextlib.suppress(OSError):
                connections = listener.accept()[0], socket.create_connection(("127.0.0.1", upstream_port))
                for pair in (connections, connections[::-1]):
                    threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def check_behavior():
    cluster = start_cluster_with_history(1)
    cluster.stop_nodes()
    for path in list_chunk_paths(cluster, 1)[1:14:4]:
        path.unlink()
    cluster.start_all_nodes()
    expected_names, expected_count = {path.name for path in list_chunk_paths(cluster, 1)}, count_histories(cluster, 1)
    cluster.run_client("member", "replace", 1, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(2))
    cluster.node_ids.append(2)
    port = start_lossy_proxy(cluster.peer_ports[1], 0 if IS_CONTROL else time.monotonic() + 15)
    config_path = cluster.get_node_directory(2) / "config.toml"
    harness.require_setup(f":{cluster.peer_ports[1]}" in config_path.read_text(), "config.toml has the peer address of node 1", config_path.read_text())
    config_path.write_text(config_path.read_text().replace(f":{cluster.peer_ports[1]}", f":{port}"))
    cluster.start_nodes(2)
    node_id = 2 if cluster.run_client("member", "list", "--wait=40s", check=False).returncode == 0 else 1
    cluster.require_ready(node_id)

    def list_missing_names():
        return expected_names - {path.name for path in list_chunk_paths(cluster, node_id)}

    return harness.wait_until(lambda: not list_missing_names(), 10), (
        f"node {node_id} serves, lacks {len(list_missing_names())} files of node 1, and returns {count_histories(cluster, node_id)} of its {expected_count} histories")


if __name__ == "__main__":
    harness.run_case(check_behavior, "the cluster keeps every chunk file of node 1")
