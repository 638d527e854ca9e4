"""A damaged chunk that the peers have pruned is never repaired, although the archive holds it intact.

Input: three nodes with one archive. Node 3 has a larger local_retention than its peers. One byte is inverted in a chunk that only node 3 still has locally.
Expected: node 3 replaces the chunk from the archive, and serves its records as its peers do.
Actual: the repair asks only the peers. Node 3 is ready, but keeps its alarm and answers 503 for those records until its own retention ends.
CASE_CONTROL=1 gives node 2 the larger local_retention too."""
import os

import harness


def check_behavior():
    cluster = harness.Cluster(3, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=20")
    archive_directory = harness.create_directory("archive")
    pruning_ids = [1] if os.environ.get("CASE_CONTROL") else [1, 2]
    for node_id in cluster.node_ids:
        with open(cluster.get_node_directory(node_id) / "config.toml", "a") as file:
            file.write(f'\n[archive]\nlocation = "{archive_directory}"\nlocal_retention = "{"64 KiB" if node_id in pruning_ids else "1 GiB"}"\n')
    cluster.start_all_nodes()
    cluster.import_rows("before", 250)
    version = harness.parse_version(cluster.put_value("container", "damaged-value"))
    cluster.write_until_pruned(version)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status(pruning_ids[-1])["archive"]["pruned_version"] >= version, 20),
                          f"nodes {pruning_ids} prune version {version}", cluster.get_status(pruning_ids[-1])["archive"])
    cluster.stop_nodes(3)
    path = next(path for path in (cluster.get_data_directory(3) / "ledger").glob("*.chunk") if b"damaged-value" in path.read_bytes())
    harness.invert_byte(path, path.read_bytes().index(b"damaged-value"))
    cluster.start_nodes(3)
    cluster.require_ready(3)
    passed = harness.wait_until(lambda: cluster.send_request(3, "GET", "/v1/history/container")[0] == 200, 25, 0.5)
    statuses = {node_id: cluster.send_request(node_id, "GET", "/v1/history/container")[0] for node_id in cluster.node_ids}
    return passed, f"the history has the statuses {statuses}, and node 3 has the alarms {cluster.get_status(3).get('alarms')}"


harness.run_case(check_behavior, "node 3 serves the record within 25 s")
