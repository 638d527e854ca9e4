"""A rebuilt node continues to read the whole archive after the removal of the dead member that required the read.

Input: five nodes have pruned 80 MB. transfer_per_second is 1 MiB, which stands for 40 GB at the default rate.
Node 5 dies, and node 1 is wiped. "member remove 5 --disk-lost" follows after 40 s.
Expected: that command "gives up its chunks and ends the wait" (docs/internals/recovery.md#old-chunks).
Actual: node 1 keeps the alarm of its copy, and prunes nothing, until it has read the whole archive.
CASE_CONTROL=1 removes node 5 after 10 s, before the read has started."""
import os
import time

import harness
from disk_lost_removal_refused_while_two_voters_copy import start_pruned_cluster, wipe_node


def check_behavior():
    cluster, _ = start_pruned_cluster(80, "1MiB")
    cluster.stop_nodes()
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text(path.read_text().replace("[archive]\n", '[archive]\ntransfer_per_second = "1 MiB"\n'))
    cluster.start_all_nodes()
    time.sleep(5)
    cluster.kill_nodes(5)
    wipe_node(cluster, 1)

    def has_ended_copy():
        status = cluster.get_status(1)
        return status.get("ready") and not status.get("alarms")

    if not harness.wait_until(has_ended_copy, 10 if os.environ.get("CASE_CONTROL") else 40):
        cluster.run_client("member", "remove", 5, "--disk-lost")
    has_ended = harness.wait_until(has_ended_copy, 25)
    status = cluster.get_status(1)
    return has_ended, f"node 1 has ready={status.get('ready')} and the alarms {status.get('alarms')}"


harness.run_case(check_behavior, "the copy of node 1 ends within 25 s of the removal")
