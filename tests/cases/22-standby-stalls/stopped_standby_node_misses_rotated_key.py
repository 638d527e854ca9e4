"""A standby node that was down during both "standby set-key" and the promotion can never receive the promotion.

Input: a cluster has a standby of three nodes. Standby node 3 is killed. The operator replaces the succession key, and promotes the standby with the new one.
Node 3 returns, and the operator repeats "standby promote". CASE_CONTROL=1 kills node 3 after "standby set-key".
Expected: node 3 becomes a member.
Actual: it knows only the replaced key, and refuses the promotion in every run."""
import os
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def check_behavior() -> tuple[bool, str]:
    cluster, standby = harness.start_cluster(1, "--insecure"), harness.Cluster(3, "--insecure")
    standby.config_directory = standby.directory / "standby"
    cluster_flags = ["--cluster-dir", cluster.config_directory]
    harness.run_command("standby", "init", *cluster_flags, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    if not IS_CONTROL:
        standby.kill_nodes(3)
    cluster_flags += ["--succession-key", cluster.directory / "second.key"]
    harness.run_command("standby", "set-key", *cluster_flags)
    cluster.wait_until_signed()
    time.sleep(2)
    if IS_CONTROL:
        standby.kill_nodes(3)
    harness.run_command("standby", "promote", standby.config_directory, *cluster_flags)
    standby.start_nodes(3)
    outputs = []

    def is_member() -> bool:
        result = harness.run_command("standby", "promote", standby.config_directory, *cluster_flags, check=False)
        outputs.append(result.stdout + result.stderr)
        status = standby.get_status(3)
        return bool(status.get("ready")) and status["role"] != "standby"

    has_joined = harness.wait_until(is_member, 20, 2)
    return has_joined, f"after {len(outputs)} runs node 3 has the role {standby.get_status(3).get('role')!r}; the last run prints {outputs[-1][-400:]!r}"


harness.run_case(check_behavior, "node 3 is a ready member within 20 s")
