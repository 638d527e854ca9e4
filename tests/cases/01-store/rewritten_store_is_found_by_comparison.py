"""The comparison of states finds a store that was rewritten together with every hash, which no local check can.

Input: three nodes. Node 2 stops. In one of its tables, the term of a row is raised, with valid checksums, tags and hash tree, and the same
state digest. Every hash of a table or a delta is removed, as in a store of an earlier release. Node 2 starts.
Expected: the other nodes never return the altered transaction ID. Node 2 finds that they have another state, rebuilds its store, and then
returns only the committed ID, also after a restart (docs/internals/storage-faults.md#comparing-the-state).
CASE_CONTROL=1 alters no row, and node 2 must then rebuild nothing."""
import os
import time

import harness
from forged_row_is_served_until_comparison import raise_term
from forged_table_and_manifest_are_served import remove_all_hashes, rewrite_hash_tree

IS_CONTROL = bool(os.environ.get("CASE_CONTROL"))


def check_behavior() -> tuple[bool, str]:
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=20")
    cluster.wait_until_signed()
    time.sleep(3)
    value = os.urandom(140 << 10)
    transaction_id = cluster.send_request(1, "PUT", "/v1/kv/container", value)[1]["transaction_id"]
    for index in range(30):
        cluster.put_value("document", str(index))
    cluster.wait_until_signed()
    time.sleep(2)
    cluster.stop_nodes(2)
    if not IS_CONTROL:
        rewrite_hash_tree(*raise_term(cluster.get_data_directory(2), transaction_id, value))
    remove_all_hashes(cluster.get_data_directory(2))
    cluster.start_nodes(2)
    answers: set[str | None] = set()

    def read_keys(*node_ids: int) -> None:
        answers.update(cluster.send_request(node_id, "GET", "/v1/kv/container?timeout=2s")[1].get("transaction_id") for node_id in node_ids)

    def is_rebuilt() -> bool:
        read_keys(1, 3)
        return "caught up from peers" in cluster.read_log(2).partition("store must be rebuilt")[2]

    was_rebuilt = harness.wait_until(is_rebuilt, 15 if IS_CONTROL else 60, 0.5)
    cause = next((line for line in cluster.read_log(2).splitlines() if "store must be rebuilt" in line), "")
    for _ in range(2):
        cluster.require_ready(2)
        read_keys(2)
        cluster.stop_nodes(2)
        cluster.start_nodes(2)
    is_found = not cause if IS_CONTROL else was_rebuilt and "voters" in cause
    return is_found and answers - {None} == {transaction_id}, f"the write has ID {transaction_id}; the answers are {answers}; node 2 logs {cause!r}"


harness.run_case(check_behavior, "node 2 rebuilds its store because of the voters' state, and only if it was altered")
