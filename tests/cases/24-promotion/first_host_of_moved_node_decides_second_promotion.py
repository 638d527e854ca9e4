#!/usr/bin/python3
"""A standby node that returns to its former host counts as never promoted, so a second history starts under the same ledger ID without a confirmation.

Input: Node 1 of three standby nodes is stopped, and a copy of its directory starts on a second host. The cluster is lost while node 3 is down.
Nodes 1 and 2 are promoted, and confirm a write. Then the second host and node 2 fail. Node 1 starts on its first host with the directory that it left there,
node 3 restarts, and the command is repeated in an earlier copy of the standby's directory. CASE_CONTROL=1 reboots the first host before node 1 returns.

Expected: The command refuses a second decision, or the write survives.

Actual: The command exits with status 0, and a linearizable read lacks the write.
"""
import os
import shutil

import harness


def check_behavior():
    cluster, standby = harness.start_cluster(1, "--insecure"), harness.Cluster(3, "--insecure")
    standby.config_directory, hosts = standby.directory / "standby", harness.create_directory("hosts")
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    shutil.copytree(standby.config_directory, hosts / "operator-copy")
    for node_id in standby.node_ids:
        shutil.copytree(standby.get_node_directory(node_id), hosts / f"node-{node_id}")
    standby.get_node_directory = lambda node_id: hosts / f"node-{node_id}"
    cluster.wait_until_signed()
    standby.start_all_nodes()
    standby.stop_nodes(1)
    shutil.copytree(standby.get_node_directory(1), hosts / "first-host")
    standby.start_nodes(1, host="b")
    standby.require_ready(1)
    standby.kill_nodes(3)
    cluster.kill_nodes()
    flags = ["--succession-key", cluster.config_directory / "succession.key", "--accept-loss"]
    harness.run_command("standby", "promote", standby.config_directory, *flags)
    standby.require_ready(1, 2)
    transaction_id = standby.put_value("container", "released")

    standby.kill_nodes(1, 2)
    shutil.rmtree(standby.get_node_directory(1))
    (hosts / "first-host").rename(standby.get_node_directory(1))
    if os.environ.get("CASE_CONTROL"):
        shutil.rmtree(standby.get_runtime_directory(1))
    standby.start_nodes(1, 3)
    harness.require_setup(harness.wait_until(lambda: all(standby.get_status(node_id).get("committed_transaction_id") or standby.get_status(node_id).get("checkpoint_version") for node_id in (1, 3)), 20),
                          "nodes 1 and 3 answer", standby.get_status())
    promotion = harness.run_command("standby", "promote", hosts / "operator-copy", *flags, check=False, kill_after=20)
    read_status = standby.send_request(3, "GET", "/v1/kv/container?timeout=3s")[0]
    status = standby.send_request(3, "GET", f"/v1/transactions/{transaction_id}?timeout=3s")[1].get("status")
    return promotion.returncode != 0 or read_status == 200, (
        f"the second promotion has {harness.format_result(promotion)}; a linearizable read of the confirmed key gets {read_status}, and {transaction_id} is {status!r}")


harness.run_case(check_behavior, "no second promotion, or the confirmed write survives")
