"""A membership proof may have 1 MiB, but the peer port reads only 32 KiB from a connection that is not yet identified.

Input: five nodes of 0.1.0 trust two CAs, and are upgraded and finalized. Nodes of the second CA replace members until seven replacements
have happened and only node 1 is left of the first five. Node 1 then starts on an empty disk from the files that init wrote.
Expected: node 1 accepts a voter's proof and rejoins.
Actual: it fails to read every proof, and refuses all members. Neither side logs the cause.
CASE_CONTROL=1 makes four replacements. The case needs LEDGERKV_TEST_OLD_BINARY."""
import json
import os
import shutil
import sys
import time

import harness

NODE_COUNT = 5
REPLACEMENT_COUNT = 4 if os.environ.get("CASE_CONTROL") else 7


def check_behavior():
    new_binary, old_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_OLD_BINARY")
    harness.require_setup(old_binary, "the path of release 0.1.0 in LEDGERKV_TEST_OLD_BINARY", old_binary)
    sys.argv[1] = old_binary
    cluster, second_ca = harness.Cluster(NODE_COUNT), harness.Certificate("second CA")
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
    for old_id in range(2, 2 + REPLACEMENT_COUNT):
        new_id = old_id + NODE_COUNT - 1
        cluster.run_client("member", "replace", old_id, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(new_id), *second_ca.get_ca_flags())
        cluster.start_nodes(new_id)
        cluster.run_client("member", "list", "--wait=30s")
        cluster.require_ready(new_id)
        cluster.stop_nodes(old_id)
    cluster.wait_until_signed()
    chain_bytes = len(json.dumps(cluster.send_request(1, "GET", "/v1/checkpoint/consistency")[1]["chain"], separators=(",", ":"), ensure_ascii=False).encode())
    cluster.kill_nodes(1)
    shutil.rmtree(cluster.get_node_directory(1))
    initial_directory.rename(cluster.get_node_directory(1))
    cluster.start_nodes(1, host="b")
    if cluster.wait_until_ready(1):
        return cluster.get_value("container") == "held", f"node 1 is ready; the chain has {chain_bytes} bytes"
    refusals = [line.partition("error=")[2] for line in cluster.read_log(1).splitlines() if "refused a peer request" in line]
    return False, f"node 1 is not ready; the chain has {chain_bytes} bytes; its last refusal: {refusals[-1:]}"


harness.run_case(check_behavior, "node 1 rejoins within 20 s")
