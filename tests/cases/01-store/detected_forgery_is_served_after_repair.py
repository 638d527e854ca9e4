"""A node detects a forged table, repairs its store from the delta that links to that table, and then serves the forged row.

Input: in one table, the term of a row is raised, with valid checksums, tags and hash tree. The MANIFEST is unchanged. CASE_VARIANT selects:
  single (default): the only voter runs during the edit.
  stopped: node 2 of three is stopped during the edit. Node 1 is down, and node 3 is behind the WAL of node 2.
  copied: as stopped, but node 2 runs, and node 3 copies the delta before any read of the row. See unconfirmed_copy_returns_detected_forgery.
Expected: the committed transaction ID, or an error (docs/internals/storage-faults.md#comparing-the-state, docs/internals/recovery.md#rebuild).
Actual: the node logs that the table is not the file that the MANIFEST lists, and then answers with the altered transaction ID.
CASE_CONTROL=1 leaves the hash tree unchanged, so that the delta fails its verification."""
import os
import time

import harness
from forged_row_is_served_until_comparison import raise_term
from forged_table_and_manifest_are_served import rewrite_hash_tree

EXPECTED = "the node never returns the altered row"


def check_behavior(variant):
    node_count, node_id = (1, 1) if variant == "single" else (3, 2)
    cluster = harness.Cluster(node_count, "--insecure", "--snapshot-interval=50")
    for member_id in cluster.node_ids:
        path = cluster.get_node_directory(member_id) / "config.toml"
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    cluster.wait_until_signed()
    time.sleep(3)
    if node_count == 3:
        cluster.run_client("member", "transfer-leader", "1")
        cluster.kill_nodes(3)
        for _ in range(40):
            harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/large", os.urandom(600_000))[0] == 200, 20)
        for index in range(120):
            cluster.put_value("document", str(index))
        time.sleep(2)
    value = os.urandom(140 << 10)
    transaction_id = cluster.send_request(1, "PUT", "/v1/kv/container", value)[1]["transaction_id"]
    for index in range(55):
        cluster.put_value(f"row/{index}", str(index))
    cluster.wait_until_signed()
    time.sleep(2)
    if node_count == 3:
        cluster.kill_nodes(*((1, 2) if variant == "stopped" else (1,)))

    # raise_term encodes each dotted number as one byte, and a version of 128 or more is a varint of two.
    term, version = map(int, transaction_id.split("."))
    encoded_id = transaction_id if version < 128 else f"{term}.{version % 128 + 128}.{version // 128}"
    edit = raise_term(cluster.get_data_directory(node_id), encoded_id, value)
    harness.require_setup(edit[0].stat().st_nlink > 1, "a delta that links to a table of the store", edit[0])
    if not os.environ.get("CASE_CONTROL"):
        rewrite_hash_tree(*edit)
    cluster.start_nodes(*{"single": (), "stopped": (2, 3), "copied": (3,)}[variant])

    answers = set()
    deadline = time.monotonic() + 25
    while time.monotonic() < deadline and answers <= {transaction_id, None}:
        answers.add(cluster.send_request(node_id, "GET", "/v1/kv/container?timeout=1s")[1].get("transaction_id"))
        time.sleep(0.4)
    log = cluster.read_log(node_id)
    return answers <= {transaction_id, None}, (f"the write has ID {transaction_id}; node {node_id} answers {answers}; damage logged: {'store is damaged' in log}; "
                                               f"local rebuild: {'rebuilt the store from' in log}; catch-up: {'caught up from peers' in log}")


if __name__ == "__main__":
    harness.run_case(lambda: check_behavior(os.environ.get("CASE_VARIANT", "single")), EXPECTED)
