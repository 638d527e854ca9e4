"""A node that lacks two adjacent chunks which its peers have pruned never repairs them from the archive, and never prunes again.

Input: three nodes with one intact archive and equal settings. Node 3 stops and loses two adjacent chunk files, both archived.
Its peers prune those chunks before it returns. The write-ahead logs cover the outage.
Expected: node 3 copies the chunks from the archive or prunes them. It then serves their records, and continues to prune.
Actual: the repair asks only the peers. Reads of those records get 503, the alarm stays, and the ledger of node 3 grows without limit, also after a restart.
CASE_CONTROL=1 starts node 3 before its peers prune the chunks."""
import itertools
import os

import harness


def get_pruned_version(cluster, node_id):
    return cluster.get_status(node_id).get("archive", {}).get("pruned_version", 0)


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=20",
                                    "--archive", harness.create_directory("archive"), "--local-retention=256KiB")
    cluster.import_rows("before", 250)
    transaction_id = cluster.put_value("container", "first")
    version = harness.parse_version(transaction_id)
    cluster.import_rows("after", 500)
    cluster.wait_until_signed()
    paths = sorted((cluster.get_data_directory(3) / "ledger").glob("*-*.chunk"))
    index = max(index for index, path in enumerate(paths) if int(path.stem.split("-")[0]) <= version)
    last_version = int(paths[index + 1].stem.split("-")[1])
    harness.require_setup(harness.wait_until(lambda: cluster.get_status(3)["archive"]["archived_version"] >= last_version, 30),
                          f"version {last_version} is archived", cluster.get_status(3)["archive"])
    cluster.stop_nodes(3)
    for path in paths[index:index + 2]:
        path.unlink()
    if os.environ.get("CASE_CONTROL"):
        cluster.start_nodes(3)
        harness.wait_until(paths[index + 1].exists, 20)
    cluster.write_until_pruned(last_version)
    harness.require_setup(harness.wait_until(lambda: get_pruned_version(cluster, 2) >= last_version, 20),
                          f"node 2 prunes version {last_version}", cluster.get_status(2)["archive"])
    if 3 not in cluster.processes:
        cluster.start_nodes(3)
    cluster.require_ready(3)
    batch_numbers = itertools.count()

    def has_recovered():
        cluster.import_rows(f"later/{next(batch_numbers)}", 100)
        return get_pruned_version(cluster, 3) >= last_version and cluster.send_request(3, "GET", "/v1/history/container")[0] == 200

    passed = harness.wait_until(has_recovered, 30, 1)
    statuses = {node_id: cluster.send_request(node_id, "GET", "/v1/history/container")[0] for node_id in cluster.node_ids}
    pruned_versions = {node_id: get_pruned_version(cluster, node_id) for node_id in cluster.node_ids}
    return passed, f"the history has the statuses {statuses}, pruned_version is {pruned_versions}, and node 3 has the alarms {cluster.get_status(3).get('alarms')}"


harness.run_case(check_behavior, "node 3 serves the archived records and prunes within 30 s")
