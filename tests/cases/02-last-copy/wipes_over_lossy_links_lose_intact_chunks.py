"""Wiping three nodes in turn over lossy links loses intact chunks.

Input: three nodes without an archive have lost one chunk. Each is wiped once the previous one is ready, and some of its connections break for 15 s.
Expected: that procedure "loses nothing" (docs/internals/recovery.md#old-chunks).
Actual: the first node is ready before it has the old chunks. The second skips a chunk after one failed transfer, and becomes ready. The third wipe removes the last copy.
CASE_CONTROL=1 breaks no connection."""
import shutil
import time

import harness
from connection_reset_makes_replacement_skip_chunk import start_lossy_proxy
from transient_read_error_makes_replacement_skip_chunks import IS_CONTROL, list_chunk_paths, start_cluster_with_history


def check_behavior():
    cluster = start_cluster_with_history(3)
    cluster.stop_nodes()
    for node_id in cluster.node_ids:
        next(path for path in list_chunk_paths(cluster, node_id) if int(path.stem.split("-")[1]) >= 1024).unlink()
    cluster.start_all_nodes()

    def list_held_names():
        return {path.name for node_id in cluster.node_ids for path in list_chunk_paths(cluster, node_id)}

    expected_names = list_held_names()
    for node_id in (3, 2, 1):
        cluster.stop_nodes(node_id)
        shutil.rmtree(cluster.get_data_directory(node_id))
        config_path = cluster.get_node_directory(node_id) / "config.toml"
        for peer_id in set(cluster.node_ids) - {node_id}:
            port = start_lossy_proxy(cluster.peer_ports[peer_id], 0 if IS_CONTROL else time.monotonic() + 15)
            config_path.write_text(config_path.read_text().replace(f":{cluster.peer_ports[peer_id]}", f":{port}"))
        cluster.start_nodes(node_id, host="b")
        if not cluster.wait_until_ready(node_id, timeout=25):
            break
    return (harness.wait_until(lambda: expected_names <= list_held_names(), 10),
            f"after the wipe of node {node_id}, {len(expected_names - list_held_names())} more chunks are on no node")


harness.run_case(check_behavior, "every remaining chunk stays in the cluster")
