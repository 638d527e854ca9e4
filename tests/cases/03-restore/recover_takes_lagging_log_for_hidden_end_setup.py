"""Two survivors, of which only one has an acknowledged write, and only in its write-ahead log."""
import json
import os
import subprocess
import sys

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
VALUE = b"held by B"


def commit_unflushed_write():
    """Returns the killed cluster, the version of the write and its segment on node 2, or None if node 2 has the write in its ledger."""
    cluster = harness.start_cluster(3, "--insecure")
    cluster.wait_until_signed()
    if cluster.get_status(3).get("leader_id") == 3:  # An election would add an entry that node 3 lacks.
        return cluster.kill_nodes()
    cluster.kill_nodes(3)
    version = harness.parse_version(cluster.put_value("container", VALUE.decode()))
    cluster.kill_nodes(2, 1)
    directory = cluster.get_data_directory(2)
    if any(VALUE in path.read_bytes() for path in directory.glob("ledger/*.open")):
        return None
    segment_path, = (path for path in directory.glob("wal/*.segment") if VALUE in path.read_bytes())
    return cluster, version, segment_path


def create_survivors():
    survivors = harness.wait_until(commit_unflushed_write, 60)
    harness.require_setup(survivors, "a write that is only in the log", "it is in the ledger")
    cluster, version, _ = survivors
    kept_version, message = run_recover(cluster)
    harness.require_setup(kept_version >= version, f"version {version} is kept without a fault", message)
    return survivors


def run_recover(cluster, *flags, wrapper=(), node_ids=(2, 3)):
    """Returns the last kept version, which is 0 after a failure, and the standard error."""
    command = [*wrapper, os.path.abspath(sys.argv[1]), "recover", *map(cluster.get_data_directory, node_ids), *flags,
               "--dry-run", "--json", *cluster.get_trust_flags(), "--output-dir", cluster.directory / "recovered"]
    process = harness.start_process(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, encoding="utf-8")
    output, message = process.communicate()
    return harness.parse_version(json.loads(output)["parent"]["transaction_id"]) if process.returncode == 0 else 0, message
