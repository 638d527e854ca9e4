#!/usr/bin/python3
"""A standby node verifies its files only for its first planned switch, so a later one ends a healthy cluster for a damaged standby.

Input: Three members and a standby of one node hold 600 keys. A planned switch is interrupted after its fence, and cancelled.
One byte of one table of the standby is then inverted, and the switch is repeated. CASE_CONTROL=1 omits the first switch.

Expected: Either the switch is refused and the cluster keeps serving, or the successor serves every key (STANDBY-6).

Actual: The command prints "Nothing is lost" and exits 0. The three intact members answer 421 for good, and the successor waits for a peer to repair from.
"""
import fcntl
import os
import subprocess
import time

import harness

KEY_COUNT = 600
PIPE_BYTES = 4096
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
    standby.start_all_nodes()
    time.sleep(3)
    arguments = ["standby", "promote", standby.config_directory, "--cluster-dir", cluster.config_directory]
    if not os.environ.get("CASE_CONTROL"):
        interrupt_switch(cluster, arguments)
        harness.run_command("standby", "cancel", *arguments[2:])
        standby.require_ready(1)
    harness.invert_byte(min((standby.get_data_directory(1) / "store").glob("*.sst")), 5000)
    result = harness.run_command(*arguments, check=False, kill_after=40)
    is_served = harness.wait_until(lambda: count_keys(cluster) == KEY_COUNT or standby.get_status().get("role") == "leader" and count_keys(standby) == KEY_COUNT, 20, 0.5)
    return is_served, (f"promote has {harness.format_result(result)} and prints {result.stdout.splitlines()[1:2]}; "
                       f"the successor's scan gives {count_keys(standby)}; the old cluster's gives {count_keys(cluster)}")


def interrupt_switch(cluster, arguments):
    """Kills the command after the fence. Its standard error is a full pipe, so it blocks in its first report."""
    read_end, write_end = os.pipe()
    fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
    os.write(write_end, bytes(PIPE_BYTES))
    process = harness.start_ledgerkv(arguments, stdout=subprocess.DEVNULL, stderr=write_end)
    is_fenced = harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/probe?timeout=1s", "1")[0] == 503, 15)
    process.kill()
    process.wait()
    os.close(read_end)
    os.close(write_end)
    harness.require_setup(is_fenced, "a fence within 15 s", cluster.get_status())


harness.run_case(check_behavior, f"the old cluster or its successor serves all {KEY_COUNT} keys")
