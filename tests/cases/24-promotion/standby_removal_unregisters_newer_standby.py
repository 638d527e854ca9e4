#!/usr/bin/python3
"""The removal of a former standby unregisters the running standby that has taken over its addresses.

Input: A standby is stopped, and a new one is created on the same addresses with --other-standbys-stopped. Then "standby remove" removes the former one,
in the order that the manual gives. The cluster is killed, the new standby is promoted with --accept-loss, and the old node restarts.
CASE_CONTROL=1 gives the new standby other addresses.

Expected: The removal fails or leaves the new standby registered. That is then promoted, and the old node answers 421.

Actual: The removal and "standby status" exit with status 0. The promotion is refused as "not the oldest" of no standbys. With the flag that the
error names it succeeds, but the old node never asks the standby, and confirms writes beside its successor.
"""
import os
import time

import harness


def create_standby(cluster, name, *flags, predecessor=None):
    standby = harness.Cluster(1, "--insecure")
    standby.config_directory = standby.directory / name
    if predecessor:
        standby.client_ports, standby.member_flags = predecessor.client_ports, predecessor.member_flags
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags, *flags)
    standby.start_all_nodes()
    return standby


def check_behavior():
    cluster = harness.start_cluster(1, "--insecure", "--snapshot-interval=10")
    former = create_standby(cluster, "former")
    former.stop_nodes()
    standby = create_standby(cluster, "standby", "--other-standbys-stopped", predecessor=None if os.environ.get("CASE_CONTROL") else former)
    removal = harness.run_command("standby", "remove", former.config_directory, "--cluster-dir", cluster.config_directory, "--stopped-for-good", check=False)
    cluster.import_rows("row", 50)
    cluster.wait_until_signed()
    time.sleep(2)
    status = harness.run_command("standby", "status", standby.config_directory, check=False)
    cluster.kill_nodes()
    arguments = ["standby", "promote", standby.config_directory, "--succession-key", cluster.config_directory / "succession.key", "--accept-loss"]
    promotion = harness.run_command(*arguments, check=False)
    if promotion.returncode != 0:
        harness.run_command(*arguments, "--other-standbys-stopped")
    cluster.start_nodes(1)
    time.sleep(5)
    write_status = cluster.send_request(1, "PUT", "/v1/kv/late", "1")[0]
    return promotion.returncode == 0 and write_status == 421, (
        f"removal: {harness.format_result(removal)}; standby status: {harness.format_result(status)}; promotion: {harness.format_result(promotion)}; "
        f"5 s after its restart the old node answers a write with {write_status}, and the successor has the value {standby.get_value('late')!r}")


harness.run_case(check_behavior, "the new standby is promoted, and the old node answers 421")
