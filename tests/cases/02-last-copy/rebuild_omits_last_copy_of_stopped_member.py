"""A wiped voter ends its copy without a chunk whose other holder is stopped for more than 30 s.

Input: five nodes with an archive. Only nodes 1 and 3 retain the first chunk, whose archived copy has an inverted byte.
Node 3 is stopped, and node 1 is wiped. Node 3 starts 45 s later. Once both are ready, node 3 is wiped.
Expected: "wiping or replacing the nodes one after another, each once the previous one is ready, loses nothing" (docs/internals/recovery.md#old-chunks).
Actual: after 30 s node 1 takes node 3 for a lost disk, ends its alarm, and never copies the chunk. No member returns the first write.
CASE_CONTROL=1 does not stop node 3."""
import time

import harness
from rebuild_ignores_cut_off_holder import IS_CONTROL, start_cluster_with_holders, wipe_node


def check_behavior():
    cluster, links, first_id = start_cluster_with_holders(5, (1, 3))
    if not IS_CONTROL:
        cluster.stop_nodes(3)
    wipe_node(cluster, links, 1)
    time.sleep(5 if IS_CONTROL else 45)
    status = cluster.get_status(1)
    if not IS_CONTROL:
        links.start_nodes(3)
    cluster.require_ready(1, 3)
    wipe_node(cluster, links, 3)
    cluster.require_ready(3)
    statuses = [cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}&timeout=2s")[0] for node_id in cluster.node_ids]
    return 200 in statuses, f"the read as of {first_id} has the statuses {statuses}; without node 3, node 1 had ready={status.get('ready')} and the alarms {status.get('alarms')}"


harness.run_case(check_behavior, "a member returns the first write")
