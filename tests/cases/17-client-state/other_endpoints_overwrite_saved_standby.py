#!/usr/bin/python3
"""One run of a program with other endpoints overwrites discovered.json, so the terminal no longer follows a promotion.

Input: A terminal has saved the succession key and the standby's address. It runs examples/handoff.py once with its credentials and with --endpoints
set to one of the three members. The cluster is then switched to its standby, and the old nodes are stopped. The terminal runs `put`.
With CASE_CONTROL=1 the example runs without --endpoints.

Expected: The put commits in the successor (STANDBY-10, CLIENT-8). Only a change of the files "endpoints" or "ledger_id" overrides the saved list.

Actual: The put times out at the old addresses. discovered.json names the example's endpoints, so it no longer applies to the credentials.
"""
import os
import subprocess
import sys

import harness


def check_behavior():
    cluster, standby = harness.start_cluster(3), harness.Cluster(1)
    credentials = cluster.add_principal("gate", "read,write")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    harness.run_command("put", "before", "1", "--credentials", credentials)
    harness.require_setup(str(standby.client_ports[1]) in (credentials / "discovered.json").read_text(), "the terminal has saved the standby", None)
    flags = [] if os.environ.get("CASE_CONTROL") == "1" else cluster.get_endpoint_flags(1)
    example = subprocess.run([sys.executable, "-B", "examples/handoff.py", "--credentials", credentials, "--outbox", harness.create_directory("outbox"), *flags],
                             env={"PYTHONPATH": "python"}, capture_output=True, text=True)
    harness.require_setup(example.returncode == 0, "the example succeeds", example.stderr[-400:])
    arguments = ["standby", "promote", standby.config_directory, "--cluster-dir", cluster.config_directory]
    harness.require_setup(harness.wait_until(lambda: harness.run_command(*arguments, check=False).returncode == 0, 30, 1), "the switch completes", None)
    standby.require_ready(1)
    cluster.kill_nodes()
    put = harness.run_command("put", "after", "1", "--credentials", credentials, check=False)
    return put.returncode == 0, f"put has {harness.format_result(put)}"


harness.run_case(check_behavior, "the put commits in the successor")
