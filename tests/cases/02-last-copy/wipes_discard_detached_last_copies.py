"""A wiped voter is ready although a peer's detached chunk is the last intact copy.

Input: five nodes with an archive. Nodes 4 and 5 were down while the others pruned. They have the only intact copies of the first chunk,
in ledger.detached. Node 4 is wiped, and node 5 once node 4 is ready.
Expected: "wiping or replacing the nodes one after another, each once the previous one is ready, loses nothing" (docs/internals/recovery.md#old-chunks).
Actual: node 4 ignores the detached chunks of node 5. No member has the first write.
CASE_CONTROL=1 wipes node 3 instead of node 5."""
import shutil

import harness
from second_replacement_discards_detached_last_copy import IS_CONTROL, list_intact_copies, start_cluster_with_detached_copies


def check_behavior():
    cluster = start_cluster_with_detached_copies(5, (4, 5))
    alarms = cluster.get_status(5)["archive"].get("alarms")
    for node_id in (4, 3 if IS_CONTROL else 5):
        cluster.stop_nodes(node_id)
        shutil.rmtree(cluster.get_data_directory(node_id))
        cluster.start_nodes(node_id)
        if not cluster.wait_until_ready(node_id):
            break
    copies = list_intact_copies(cluster, cluster.node_ids)
    return bool(copies), f"the members have the copies {copies}; node 5 had the archive alarms {alarms}"


harness.run_case(check_behavior, "a member has an intact copy of the first write")
