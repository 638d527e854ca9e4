#!/usr/bin/python3
"""A repeated "standby promote" deletes the decision of a cluster that has served, and then starts a second history under the same ledger ID.

Input: A cluster with an archive is lost. Its standby is promoted while node 3 is down, and nodes 1 and 2 confirm a write. Node 2's machine is lost, and
node 1 is down for a while. Node 3 returns, and node 2 is installed again from its directory in the cluster directory, with no data.
The command is repeated, as its output asks each time. Then node 1 returns with its disk intact.
CASE_CONTROL=1 empties only the data directory of node 2.

Expected: No cluster serves without the confirmed write.

Actual: The first repeat says that the promotion "was canceled meanwhile", deletes promotion.json, and asks for another. That exits with status 0,
and nodes 2 and 3 serve the same ledger ID without the write.
"""
import os
import shutil
import time

import harness


def check_behavior():
    cluster, standby = harness.start_cluster(1, "--insecure", "--archive", harness.create_directory("archive")), harness.Cluster(3, "--insecure")
    standby.config_directory, hosts = standby.directory / "standby", harness.create_directory("hosts")
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.get_node_directory = lambda node_id: hosts / f"node-{node_id}"
    for node_id in standby.node_ids:
        shutil.copytree(standby.config_directory / f"node-{node_id}", standby.get_node_directory(node_id))
    version = cluster.wait_until_signed()
    standby.start_all_nodes()
    is_archived = harness.wait_until(lambda: cluster.get_status()["archive"]["restorable_version"] >= version, 30)
    harness.require_setup(is_archived, f"version {version} is restorable within 30 s", cluster.get_status().get("archive"))
    cluster.kill_nodes()
    standby.kill_nodes(3)
    arguments = ["standby", "promote", standby.config_directory, "--succession-key", cluster.config_directory / "succession.key", "--accept-loss"]
    harness.run_command(*arguments)
    standby.require_ready(1, 2)
    ledger_id, transaction_id = standby.get_ledger_id(), standby.put_value("container", "released")

    standby.kill_nodes(1, 2)
    shutil.rmtree(standby.get_runtime_directory(2))
    if os.environ.get("CASE_CONTROL"):
        shutil.rmtree(standby.get_data_directory(2))
    else:
        shutil.rmtree(standby.get_node_directory(2))
        shutil.copytree(standby.config_directory / "node-2", standby.get_node_directory(2))
    standby.start_nodes(2, 3)
    harness.require_setup(harness.wait_until(lambda: all(standby.get_status(node_id).get("role") for node_id in (2, 3)), 20), "nodes 2 and 3 answer", standby.read_log(2)[-400:])
    time.sleep(3)
    results = [harness.run_command(*arguments, check=False, kill_after=20) for _ in range(2)]
    standby.wait_until_ready(3, timeout=5)
    status = standby.send_request(3, "GET", "/v1/kv/container?timeout=3s", headers={"Ledger-Id": ledger_id})[0]
    standby.start_nodes(1)
    time.sleep(3)
    return status != 404, (
        f"the repeats have {' and '.join(map(harness.format_result, results))}; a read of the key of {transaction_id} gets {status}; "
        f"after its return, node 1 answers it with {standby.send_request(1, 'GET', '/v1/kv/container?timeout=3s')}")


harness.run_case(check_behavior, "no read lacks the confirmed write")
