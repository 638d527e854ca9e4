#!/usr/bin/python3
"""A node keeps a succession key that a forced rejoin has discarded, and so serves beside its promoted standby.

Input: The standby is down while "standby set-key" replaces the key. The nodes then lose that record: their data directories are
older copies, two run, and the operator forces the rejoin. The standby follows again. The cluster is stopped, the standby is promoted
with the ledger's key, and the cluster returns. CASE_CONTROL=1 replaces no key.

Expected: The old cluster refuses a write, because it has a successor.

Actual: It accepts only statements of the key in succession-key.json, and confirms writes beside the successor.
"""
import os
import shutil

import harness


def check_behavior():
    cluster, standby = harness.start_cluster(3, "--insecure"), harness.Cluster(1, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    cluster.wait_until_signed()
    cluster.stop_nodes()
    for node_id in cluster.node_ids:
        shutil.copytree(cluster.get_data_directory(node_id), cluster.directory / f"copy-{node_id}")
    cluster.start_all_nodes()
    if not os.environ.get("CASE_CONTROL"):
        harness.run_command("standby", "set-key", "--cluster-dir", cluster.config_directory, "--succession-key", cluster.directory / "lost.key")
    cluster.wait_until_signed()
    cluster.stop_nodes()
    for node_id in cluster.node_ids:
        shutil.rmtree(cluster.get_data_directory(node_id))
        shutil.move(cluster.directory / f"copy-{node_id}", cluster.get_data_directory(node_id))
    cluster.start_nodes(1, 2, host="b")

    def force_rejoin():
        for node_id in (1, 2):
            if cluster.get_status(node_id).get("role") == "recovering":
                harness.run_command("force-rejoin", "--data-dir", cluster.get_data_directory(node_id), "--accept-data-loss", check=False)
        return cluster.send_request(1, "PUT", "/v1/kv/rejoined?timeout=1s", "1")[0] == 200

    harness.require_setup(harness.wait_until(force_rejoin, 30), "a write after the forced rejoin", cluster.get_status(1))
    standby.start_all_nodes()
    cluster.put_value("signed", "1")
    harness.require_setup(harness.wait_until(lambda: standby.send_request(1, "GET", "/v1/kv/signed")[0] == 200, 20), "a standby that follows", standby.get_status(1))
    cluster.stop_nodes(1, 2)
    harness.run_command("standby", "promote", standby.config_directory, "--succession-key", cluster.config_directory / "succession.key", "--accept-loss")
    cluster.start_nodes(1, 2, host="b")

    def get_final_status():
        status = cluster.send_request(1, "PUT", "/v1/kv/late?timeout=1s", "1")[0]
        return status if status in (200, 421) else None

    statuses = []
    harness.wait_until(lambda: statuses.append(get_final_status()) or statuses[-1], 20)
    return statuses[-1] == 421, f"a write to the old cluster gets {statuses[-1]}"


harness.run_case(check_behavior, "a write to the old cluster gets 421")
