#!/usr/bin/python3
"""A planned switch ends a healthy cluster in favour of a standby that knows its store to be damaged.

Input: Three members and a standby of one node hold 600 keys. One byte of one table of the standby is inverted, and a scan on the standby finds that.
5 s later the operator runs "standby promote" for a planned switch. CASE_CONTROL=1 inverts no byte.

Expected: Either the switch is refused and the cluster keeps serving, or the successor serves every key (STANDBY-6).

Actual: The command prints "Nothing is lost" and exits 0. The three intact members answer 421 for good, and the successor waits for a peer to repair from.
"""
import os
import time

import harness

KEY_COUNT = 600
SCAN_PATH = "/v1/kv?prefix=key/&limit=5000&timeout=2s"


def count_keys(site):
    status, body = site.send_request(1, "GET", SCAN_PATH)
    return len(body["items"]) if status == 200 else f"{status} {str(body)[:170]}"


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval", "200")
    standby = harness.Cluster(1, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    for index in range(KEY_COUNT):
        cluster.put_value(f"key/{index:05}", os.urandom(200).hex())
    harness.require_setup(harness.wait_until(lambda: count_keys(standby) == KEY_COUNT, 20), f"{KEY_COUNT} keys on the standby", count_keys(standby))
    # The restart empties the block cache.
    standby.stop_nodes()
    if not os.environ.get("CASE_CONTROL"):
        harness.invert_byte(min((standby.get_data_directory(1) / "store").glob("*.sst")), 5000)
    standby.start_nodes(1)
    standby.wait_until_ready(1, timeout=10)
    count_before_switch = count_keys(standby)
    time.sleep(5)
    result = harness.run_command("standby", "promote", standby.config_directory, "--cluster-dir", cluster.config_directory, check=False, kill_after=40)
    is_served = harness.wait_until(lambda: KEY_COUNT in (count_keys(standby), count_keys(cluster)), 15, 0.5)
    return is_served, (f"the standby's scan gave {count_before_switch}; promote exited {result.returncode} with {result.stdout.splitlines()[1:2]}; "
                       f"the successor's scan gives {count_keys(standby)}; the old cluster's gives {count_keys(cluster)}")


harness.run_case(check_behavior, f"the old cluster or its successor serves all {KEY_COUNT} keys")
