#!/usr/bin/python3
"""A standby node that is killed during the first flush of its new ledger never starts again.

Input: A planned switch to a standby of one node. The node is killed once it has written the delta with the new ledger's genesis record, and before its store's
MANIFEST names that delta. It is restarted, and the command is repeated.
CASE_CONTROL=1 kills it just after the MANIFEST has changed.

Expected: The node completes the promotion, which "can be repeated after a crash at any point", and serves the kept value.

Actual: Every start exits with "complete the promotion: open store …: incompatible store". The old cluster's fence is final, so no cluster serves.
"""
import os
import subprocess
import time

import harness


def spin_until(predicate, timeout=30):
    """Polls without sleeping, since the window is one sync long."""
    deadline = time.monotonic() + timeout
    while not predicate() and time.monotonic() < deadline:
        pass


def check_behavior():
    is_control = bool(os.environ.get("CASE_CONTROL"))
    cluster, standby = harness.start_cluster(1, "--insecure", "--snapshot-interval=1000"), harness.Cluster(1, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    cluster.import_rows("row", 1500)
    cluster.wait_until_signed()
    standby.start_all_nodes()
    time.sleep(2)
    snapshots, manifest = standby.get_data_directory(1) / "snapshots", standby.get_data_directory(1) / "store/MANIFEST"

    def list_deltas():
        return {name for name in os.listdir(snapshots) if name.endswith(".delta")}

    deltas, manifest_content = list_deltas(), manifest.read_bytes()
    arguments = ["standby", "promote", standby.config_directory, "--cluster-dir", cluster.config_directory]
    command = harness.start_ledgerkv(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    spin_until(lambda: manifest.read_bytes() != manifest_content if is_control else list_deltas() != deltas)
    standby.kill_nodes(1)
    command.kill()
    is_in_window = list_deltas() != deltas and (manifest.read_bytes() != manifest_content) == is_control
    harness.require_setup(is_in_window, "a kill after the new delta, and on the intended side of the MANIFEST's change", sorted(os.listdir(snapshots)))
    for _ in range(2):
        standby.start_nodes(1)
        if harness.wait_until(lambda: standby.processes[1].poll() is not None or standby.wait_until_ready(1, timeout=0), 20) and standby.processes[1].poll() is None:
            break
    repetition = harness.run_command(*arguments, check=False, kill_after=20)
    status = standby.send_request(1, "GET", "/v1/kv/marker")[0]
    return status == 200, (
        f"the node's log ends with {standby.read_log(1).splitlines()[-1][:260]!r}; the repeated command has exit status {repetition.returncode}; "
        f"a read gets {status} from the new cluster and {cluster.send_request(1, 'GET', '/v1/kv/marker')[0]} from the old one")


harness.run_case(check_behavior, "the promoted node serves the kept value")
