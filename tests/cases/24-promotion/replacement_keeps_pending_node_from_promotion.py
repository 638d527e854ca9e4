#!/usr/bin/python3
"""A standby node that was down at the promotion never receives it, once a promoted node has been replaced.

Input: Node 3 of a standby is down during a planned switch. The new cluster then replaces node 2 by node 4. Node 3 returns, and "standby promote" is repeated, as its output asks.
CASE_CONTROL=1 omits the replacement.

Expected: Node 3, which is a voter of the serving cluster, becomes a member.

Actual: Each repeat fails with "1 standby nodes have accepted the promotion, expected at least 2; repeat this command". Node 3 stays a standby.
"""
import os
import time

import harness


def check_behavior():
    cluster, standby = harness.start_cluster(1, "--insecure"), harness.Cluster(3, "--insecure")
    standby.config_directory = standby.directory / "standby"
    directory_flags = ["--cluster-dir", standby.config_directory]
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    standby.kill_nodes(3)
    arguments = ["standby", "promote", standby.config_directory, "--cluster-dir", cluster.config_directory]
    harness.run_command(*arguments)
    standby.require_ready(1, 2)
    if not os.environ.get("CASE_CONTROL"):
        harness.run_command("member", "replace", 2, *directory_flags, *standby.reserve_address_flags(4))
        standby.start_nodes(4)
        harness.run_command("member", "list", *directory_flags, "--wait=40s")
        standby.stop_nodes(2)
        standby.require_ready(1, 4)
    standby.start_nodes(3)
    harness.require_setup(harness.wait_until(lambda: standby.get_status(3).get("role") == "standby", 20), "node 3 answers as a standby", standby.read_log(3)[-400:])
    for _ in range(3):
        result = harness.run_command(*arguments, check=False)
        time.sleep(1)
    is_ready = standby.wait_until_ready(3, timeout=10)
    return bool(is_ready), f"the third repeat has exit status {result.returncode} with {result.stderr[-330:]!r}; node 3 has the role {standby.get_status(3).get('role')!r}"


harness.run_case(check_behavior, "node 3 becomes a ready member")
