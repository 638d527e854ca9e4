#!/usr/bin/python3
"""fleet finalize --dry-run reports a cluster with a learner as ready, although the finalize step is refused.

Input: A cluster of release 0.2.0 runs this release on every node. A new member runs and answers on its client port, but its peer links are cut, so it stays a learner.
CASE_CONTROL=1 does not start the new member.

Expected: The dry run fails, as the finalize step does.

Actual: It prints "ready" and exits with status 0. The finalize step then fails.
"""
import os
import subprocess

import harness


def check_behavior():
    previous_binary = os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(previous_binary, "LEDGERKV_TEST_PREVIOUS_BINARY", None)
    cluster = harness.Cluster(3, "--insecure")
    cluster.config_directory = cluster.directory / "previous"
    subprocess.run([previous_binary, "init", "--insecure", "--name=test", "--output-dir", cluster.config_directory, *cluster.member_flags], check=True, capture_output=True)
    cluster.start_all_nodes()
    harness.run_command("member", "add", "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    if not os.environ.get("CASE_CONTROL"):
        routes = [f"--peer-route={node_id}=127.0.0.1:{harness.reserve_port()}" for node_id in cluster.node_ids]
        cluster.start_nodes(4, flags=[f"--peer-listen=127.0.0.1:{harness.reserve_port()}", *routes])
        harness.require_setup(harness.wait_until(lambda: cluster.get_status(4).get("role"), 20), "node 4 answers within 20 s", cluster.read_log(4)[-400:])
    inventory = cluster.directory / "ports.csv"
    inventory.write_text(f"name,endpoints\nport,{cluster.get_endpoint_flags(1)[1]}\n")
    dry_run = harness.run_command("fleet", "finalize", inventory, "--dry-run", check=False)
    finalization = harness.run_command("fleet", "finalize", inventory, check=False)
    harness.require_setup(finalization.returncode == 1, "exit status 1 from the finalize step", harness.format_result(finalization))
    return dry_run.returncode == 1, f"the dry run prints {dry_run.stdout.splitlines()[-1]!r}, and the finalize step {finalization.stdout.splitlines()[-1]!r}"


harness.run_case(check_behavior, "exit status 1 from the dry run")
