"""Wiping two nodes in turn discards both intact files of a chunk that precedes a lost one.

Input: three nodes without an archive. One chunk is gone from every node, and an earlier one that it partly authenticates has an inverted byte on node 1.
Node 3 is wiped and copies at 500 kB/s per connection. Node 2 is wiped once node 3 is ready.
Expected: that procedure "loses nothing" (docs/internals/recovery.md#old-chunks).
Actual: no peer authenticates the earlier chunk as a whole, so node 3 is ready without it. The second wipe removes the last intact file, and node 2 never becomes ready.
CASE_CONTROL=1 deletes no chunk."""
import contextlib
import shutil
import socket
import threading
import time

import harness
from transient_read_error_makes_replacement_skip_chunks import IS_CONTROL, list_chunk_paths, start_cluster_with_history

BYTES_PER_SECOND = 500_000


def start_slow_proxy(upstream_port):
    listener = socket.create_server(("127.0.0.1", harness.reserve_port()))

    def forward_bytes(source, destination):
        with contextlib.suppress(OSError):
            while content := source.recv(16384):
                destination.sendall(content)
                time.sleep(len(content) / BYTES_PER_SECOND)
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
    cluster = start_cluster_with_history(3)
    cluster.stop_nodes()
    paths = {node_id: list_chunk_paths(cluster, node_id) for node_id in cluster.node_ids}
    # The Merkle path of version 1025 needs version 1152, and that of version 1024 does not.
    earlier_index, lost_index = (sum(int(path.stem.split("-")[1]) < version for path in paths[3]) for version in (1025, 1152))
    expected_content = paths[1][earlier_index].read_bytes()
    harness.invert_byte(paths[1][earlier_index], 30000)
    for path in [] if IS_CONTROL else [paths[node_id][lost_index] for node_id in cluster.node_ids]:
        path.unlink()
    config_path = cluster.get_node_directory(3) / "config.toml"
    for port in (cluster.peer_ports[1], cluster.peer_ports[2]):
        config_path.write_text(config_path.read_text().replace(f":{port}", f":{start_slow_proxy(port)}"))
    cluster.start_all_nodes()
    for wiped_id in (3, 2):
        cluster.stop_nodes(wiped_id)
        shutil.rmtree(cluster.get_data_directory(wiped_id))
        cluster.start_nodes(wiped_id, host="b")
        if not (is_ready := cluster.wait_until_ready(wiped_id, timeout=25)):
            break

    def list_holder_ids():
        return [node_id for node_id in cluster.node_ids if paths[node_id][earlier_index].exists() and paths[node_id][earlier_index].read_bytes() == expected_content]

    return harness.wait_until(list_holder_ids, 5), f"after the wipe of node {wiped_id} (ready={is_ready}), the nodes {list_holder_ids()} have the intact file"


harness.run_case(check_behavior, "the earlier chunk stays in the cluster")
