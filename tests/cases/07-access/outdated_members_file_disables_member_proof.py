"""A wiped node whose members.json is outdated accepts no membership proof, and never rejoins.

Input: three nodes of 0.2.0 trust two CAs, and are upgraded and finalized. Nodes of the second CA replace nodes 2, 3 and 4.
Node 1 then starts on an empty disk with the members.json that it had after the first replacement.
Expected: node 1 accepts node 5 or 6 and rejoins.
Actual: in a ledger that began at cluster version 1, it refused both with "cluster version 1 requires a CA that the receiver has seen at a member's address".
CASE_CONTROL=1 uses the last members.json. The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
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
    for old_id, new_id in (2, 4), (3, 5), (4, 6):
        cluster.run_client("member", "replace", old_id, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(new_id), *second_ca.get_ca_flags())
        cluster.start_nodes(new_id)
        cluster.run_client("member", "list", "--wait=30s")
        cluster.require_ready(new_id)
        cluster.stop_nodes(old_id)
        if new_id == 4 or os.environ.get("CASE_CONTROL"):
            shutil.copy(cluster.get_node_directory(1) / "members.json", initial_directory)
    cluster.kill_nodes(1)
    shutil.rmtree(cluster.get_node_directory(1))
    initial_directory.rename(cluster.get_node_directory(1))
    cluster.start_nodes(1, host="b")
    if cluster.wait_until_ready(1):
        return cluster.get_value("container") == "held", "node 1 is ready"
    refusals = [line.partition("error=")[2] for line in cluster.read_log(1).splitlines() if "refused a peer request" in line]
    return False, f"node 1 is not ready; its last refusal: {refusals[-1:]}"


harness.run_case(check_behavior, "node 1 rejoins within 20 s")
