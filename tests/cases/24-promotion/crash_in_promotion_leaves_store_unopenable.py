#!/usr/bin/python3
"""A standby node that crashes while it completes its promotion never starts again.

Input: A planned switch to a standby of one node, which has passed a snapshot point. The node is killed after it has written the successor's first delta,
and before the store has ingested that: strace sends SIGKILL when it opens store/MANIFEST.tmp. It is started again, and the command is repeated.
CASE_CONTROL=1 kills it slightly later, when it creates wal/. The case needs strace.

Expected: The interrupted promotion completes, and the successor serves the confirmed write (STANDBY-8).

Actual: Each start exits with "incompatible store: ledger ID is ...". The old cluster's fence is final, so no cluster accepts writes.
"""
import os
import shutil
import signal
import subprocess
import time

import harness


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(1, "--insecure", "--snapshot-interval", "100")
    standby = harness.Cluster(1, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    for _ in range(110):
        cluster.put_value("key", "confirmed")
    store_directory = standby.get_data_directory(1) / "store"
    harness.require_setup(harness.wait_until(lambda: list(store_directory.glob("*.sst")), 10), "a table in the standby's store", "none")
    time.sleep(1)
    name, system_call = ("wal", "mkdirat") if os.environ.get("CASE_CONTROL") else ("store/MANIFEST.tmp", "openat")
    process = standby.processes[1]
    harness.start_process(["strace", "-qq", "-f", "-o", os.devnull, "-p", process.pid, f"--trace={system_call}",
                           f"--trace-path={standby.get_data_directory(1) / name}", f"--inject={system_call}:signal=KILL"])
    time.sleep(2)
    arguments = ["standby", "promote", standby.config_directory, "--cluster-dir", cluster.config_directory]
    first_command = harness.start_ledgerkv(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    harness.require_setup(harness.wait_until(lambda: process.poll() == -signal.SIGKILL, 20), "the node is killed during the promotion", standby.read_log(1)[-300:])
    first_command.kill()
    for _ in range(2):
        standby.start_nodes(1)
        if not harness.wait_until(lambda: standby.processes[1].poll() is not None, 3):
            break
    result = harness.run_command(*arguments, check=False, kill_after=15)
    is_served = harness.wait_until(lambda: standby.send_request(1, "GET", "/v1/kv/key")[1].get("value") == "confirmed", 5)
    return is_served, (f"the node's exit status is {standby.processes[1].poll()}, and its log ends with {standby.read_log(1).splitlines()[-1][-150:]!r}; "
                       f"the repeated command has {harness.format_result(result)}; a write to the old cluster gets {cluster.send_request(1, 'PUT', '/v1/kv/key?timeout=1s', 'later')[0]}")


harness.run_case(check_behavior, "the successor serves the confirmed write")
