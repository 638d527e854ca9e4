"""A repair installs chunks of another history from the archive, and the peers' copies never replace them.

Input: a cluster is deployed again from the output of init, so its archive holds the history of the first deployment.
Node 3 lacks its first six chunk files, and starts 5 s before its peers, which have them intact.
Expected: node 3 gets its peers' files, since sealed chunks are byte-identical on all replicas (docs/internals/ledger-format.md#boundaries).
Actual: it installs the first deployment's chunks. Their boundaries differ, so each later repair fails, also after a restart, and reads get 503.
CASE_CONTROL=1 starts node 3 after its peers."""
import os
import shutil
import time

import harness


def check_behavior():
    cluster = harness.Cluster(3, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=20", "--archive", harness.create_directory("archive"), "--local-retention=1GiB")
    shutil.copytree(cluster.config_directory, cluster.directory / "second")
    cluster.start_all_nodes()
    cluster.import_rows("trial", 1500, 60)
    harness.require_setup(harness.wait_until(lambda: cluster.get_status()["archive"]["archived_version"] > 1200, 30), "version 1200 is archived", cluster.get_status())
    cluster.switch_config_directory("second")
    cluster.start_all_nodes()
    cluster.import_rows("rows", 2500)
    cluster.wait_until_signed()
    cluster.stop_nodes()
    for path in sorted(cluster.get_data_directory(3).glob("ledger/*.chunk"))[:6]:
        path.unlink()
    for node_ids in [(1, 2), (3,)] if os.environ.get("CASE_CONTROL") == "1" else [(3,), (1, 2)]:
        cluster.start_nodes(*node_ids)
        time.sleep(5)
    cluster.stop_nodes(3)
    cluster.start_nodes(3)
    cluster.require_ready(*cluster.node_ids)

    def list_chunk_names(node_id):
        return {path.name for path in cluster.get_data_directory(node_id).glob("ledger/*.chunk")}

    passed = harness.wait_until(lambda: list_chunk_names(3) == list_chunk_names(1), 20, 1)
    statuses = {cluster.send_request(3, "GET", f"/v1/history/rows/{index:05}")[0] for index in range(0, 500, 25)}
    return passed, (f"node 3 has {len(list_chunk_names(3) - list_chunk_names(1))} files that node 1 lacks, "
                    f"lacks {len(list_chunk_names(1) - list_chunk_names(3))}, and answers histories with {statuses}")


harness.run_case(check_behavior, "node 3 has the chunk files of its peers")
