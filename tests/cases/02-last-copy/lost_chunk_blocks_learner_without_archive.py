"""Input: three nodes without an archive. Two old chunks that are not adjacent are gone from every node. "member replace 3" follows.
Expected: the replacement completes, since "a chunk that no member has blocks neither a rebuild nor a removal",
and node 4 returns each history that node 1 returns.
Actual: node 4 retries a copy of frames across the first of those chunks, never becomes ready, and node 3 is never removed.
CASE_CONTROL=1 deletes no chunk."""
import os
import time

import harness


def start_cluster_with_lost_chunks(destroy_chunk=os.unlink):
    cluster = harness.start_cluster(3, "--insecure", "--chunk-size=64KiB", "--snapshot-interval=50")
    transaction_ids = []
    for batch_number in range(40):
        transaction_ids.append(cluster.put_value(f"container/{batch_number}", "held by the first owner"))
        cluster.import_rows(f"padding/{batch_number}", 100, 1000)
    cluster.wait_until_signed()
    time.sleep(8)  # An idle cluster trims its WAL, so that a new node copies files.
    cluster.stop_nodes()
    if not os.environ.get("CASE_CONTROL"):
        for node_id in cluster.node_ids:
            paths = sorted((cluster.get_data_directory(node_id) / "ledger").glob("*.chunk"))
            destroy_chunk(paths[5])
            destroy_chunk(paths[13])
    cluster.start_all_nodes()
    return cluster, transaction_ids


def check_replacement():
    cluster, transaction_ids = start_cluster_with_lost_chunks()
    cluster.run_client("member", "replace", 3, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    cluster.start_nodes(4)
    result = cluster.run_client("member", "list", "--wait=30s", check=False)
    harness.require_setup("catching up from peers" in cluster.read_log(4), "node 4 copies files", cluster.read_diagnostics(4)[-400:])
    if result.returncode != 0 or not cluster.wait_until_ready(1, 4):
        return False, f"member list --wait=30s has {harness.format_result(result)}; {cluster.read_diagnostics(4)[-600:]}"
    answered_ids = {node_id: {transaction_id for index, transaction_id in enumerate(transaction_ids)
                              if cluster.send_request(node_id, "GET", f"/v1/history/container/{index}?timeout=2s")[0] == 200} for node_id in (1, 4)}
    harness.require_setup(transaction_ids[0] in answered_ids[1], "node 1 has the history of the first key", answered_ids[1])
    return answered_ids[1] <= answered_ids[4], f"nodes 1 and 4 return {len(answered_ids[1])} and {len(answered_ids[4])} of 40 histories"


if __name__ == "__main__":
    harness.run_case(check_replacement, "node 4 replaces node 3 within 30 s, and has the records that node 1 has")
