#!/usr/bin/python3
"""One inverted byte in the header of a standby's open chunk passes the verification, so a planned switch ends a healthy cluster, and its successor never starts.

Input: Three members and a standby of one node hold 600 keys. One byte of the header of the standby's open chunk is inverted while the node runs.
The operator runs "standby promote" for a planned switch, and restarts the node if it exits. CASE_CONTROL=1 inverts no byte.

Expected: Either the switch is refused and the cluster keeps serving, or the successor serves every key (STANDBY-6).

Actual: The old members answer 421 for good. The node drops the chunk's records, exits with "complete the promotion", and panics at each restart.
"""
import os
import time

import harness

KEY_COUNT = 600
SCAN_PATH = "/v1/kv?prefix=key/&limit=5000&timeout=2s"


def count_keys(site):
    status, body = site.send_request(1, "GET", SCAN_PATH)
    return len(body["items"]) if status == 200 else f"status {status}"


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval", "250")
    standby = harness.Cluster(1, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    for index in range(KEY_COUNT):
        cluster.put_value(f"key/{index:05}", os.urandom(200).hex())
    harness.require_setup(harness.wait_until(lambda: count_keys(standby) == KEY_COUNT, 20), f"{KEY_COUNT} keys on the standby", count_keys(standby))
    time.sleep(2)
    if not os.environ.get("CASE_CONTROL"):
        harness.invert_byte(min((standby.get_data_directory(1) / "ledger").glob("*.open")), 30)
    harness.run_command("standby", "promote", standby.config_directory, "--cluster-dir", cluster.config_directory, check=False, kill_after=8)
    exit_count = 0
    while exit_count < 3 and harness.wait_until(lambda: standby.processes[1].poll() is not None, 2):
        exit_count += 1
        standby.start_nodes(1)
    is_served = harness.wait_until(lambda: count_keys(cluster) == KEY_COUNT or standby.get_status().get("role") == "leader" and count_keys(standby) == KEY_COUNT, 10, 0.5)
    errors = dict.fromkeys(line[:130] for line in standby.read_log(1).splitlines() if line.startswith(("ledgerkv serve:", "panic:")))
    return is_served, (f"the standby node exited {exit_count} times with {list(errors)}; "
                       f"the successor's scan gives {count_keys(standby)}; the old cluster's gives {count_keys(cluster)}")


harness.run_case(check_behavior, f"the old cluster or its successor serves all {KEY_COUNT} keys")
