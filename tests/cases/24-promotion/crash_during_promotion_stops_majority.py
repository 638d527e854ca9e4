#!/usr/bin/python3
"""A process crash of one node during a promotion leaves a running majority without a leader, and repeating the command does not complete it.

Input: One of three standby nodes is down. During a planned switch, node 2 is killed just after it has accepted the promotion, and restarts at once
on the same host, without a reboot. The command is repeated.
CASE_CONTROL=1 kills and restarts node 2 just after it has become a member.

Expected: The two nodes serve, as any majority does after process crashes.

Actual: Node 2 waits for the dead node 3, as after a power loss. The old cluster is superseded, so no cluster serves.
"""
import os
import subprocess
import time

import harness


def check_behavior():
    cluster, standby = harness.start_cluster(1, "--insecure"), harness.Cluster(3, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    cluster.import_rows("row", 1000)
    standby.start_all_nodes()
    standby.kill_nodes(3)
    arguments = ["standby", "promote", standby.config_directory, "--cluster-dir", cluster.config_directory]
    command = harness.start_ledgerkv(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    promotion_path, deadline = standby.get_data_directory(2) / "standby-promotion.json", time.monotonic() + 30
    if os.environ.get("CASE_CONTROL"):
        command.wait()
        standby.require_ready(1, 2)
    else:
        while not promotion_path.exists() and time.monotonic() < deadline:
            pass
    standby.kill_nodes(2)
    is_member = (standby.get_node_directory(2) / "trust.json").exists()
    harness.require_setup(os.environ.get("CASE_CONTROL") or promotion_path.exists() and not is_member, "a kill before node 2 has become a member", standby.read_log(2)[-400:])
    standby.start_nodes(2)
    is_started = harness.wait_until(lambda: all(standby.get_status(node_id).get("role") not in (None, "standby") for node_id in (1, 2)), 20)
    harness.require_setup(is_started, "nodes 1 and 2 answer as members within 20 s", standby.read_log(2)[-400:])
    time.sleep(2)
    command.kill()
    repetition = harness.run_command(*arguments, check=False, kill_after=20)
    write_status = standby.send_request(1, "PUT", "/v1/kv/late?timeout=3s", "1")[0]
    return write_status == 200, (
        f"the repeated command has {harness.format_result(repetition)}; a write gets {write_status} from the new cluster and "
        f"{cluster.send_request(1, 'PUT', '/v1/kv/late', '1')[0]} from the old one; node 2 says {standby.get_status(2).get('detail')!r}")


harness.run_case(check_behavior, "the new cluster commits a write")
