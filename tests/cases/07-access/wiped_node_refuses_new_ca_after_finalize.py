"""In a finalized cluster, a node with an empty disk applies the CA check of cluster version 1, and never rejoins.

Input: three nodes of 0.2.0 trust two CAs, and are upgraded and finalized. Nodes 4 and 5, of the second CA, replace nodes 2 and 3.
Node 1 then loses its machine, and starts on an empty disk from the files that init wrote, so without members.json.
Expected: node 1 learns the members from nodes 4 and 5 and rejoins, as in commit 7ca4e594.
Actual: in a ledger that began at cluster version 1, it refused both with "cluster version 1 requires a CA that the receiver has seen at a member's address".
CASE_CONTROL=1 issues nodes 4 and 5 from the first CA. The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
import os
import shutil
import sys
import time

import harness


def check_behavior():
    new_binary, old_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(old_binary, "the path of release 0.2.0 in LEDGERKV_TEST_PREVIOUS_BINARY", old_binary)
    sys.argv[1] = old_binary
    cluster, second_ca = harness.Cluster(3), harness.Certificate("second CA")
    for path in cluster.config_directory.glob("*/ca.crt"):
        second_ca.append_to_file(path)
    initial_directory = shutil.copytree(cluster.get_node_directory(1), cluster.directory / "initial-node-1")
    cluster.start_all_nodes()
    cluster.put_value("container", "held")
    sys.argv[1] = new_binary
    harness.run_command("renew-certificate", "--cluster-dir", cluster.config_directory, "--node=2", *second_ca.get_ca_flags())
    for node_id in cluster.node_ids:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
    time.sleep(1)
    cluster.run_client("upgrade", "finalize")
    ca_flags = [] if os.environ.get("CASE_CONTROL") else second_ca.get_ca_flags()
    for old_id, new_id in (2, 4), (3, 5):
        cluster.run_client("member", "replace", old_id, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(new_id), *ca_flags)
        cluster.start_nodes(new_id)
        cluster.run_client("member", "list", "--wait=30s")
        cluster.require_ready(new_id)
        cluster.stop_nodes(old_id)
    cluster.kill_nodes(1)
    shutil.rmtree(cluster.get_node_directory(1))
    initial_directory.rename(cluster.get_node_directory(1))
    cluster.start_nodes(1, host="b")
    if cluster.wait_until_ready(1):
        return cluster.get_value("container") == "held", "node 1 is ready"
    refusals = [line.partition("error=")[2] for line in cluster.read_log(1).splitlines() if "refused a peer request" in line]
    return False, f"node 1 is not ready; its last refusal: {refusals[-1:]}"


harness.run_case(check_behavior, "node 1 rejoins within 20 s")
