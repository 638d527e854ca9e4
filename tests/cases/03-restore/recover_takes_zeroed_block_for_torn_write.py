"""`recover` takes an acknowledged write of several blocks for a torn one if its last block reads as zeros.

Input: node 3 is killed, and nodes 1 and 2 commit a write of 20 kB. Node 1 is lost. Node 2 has the write only in its log,
whose segment is then zeroed from the third block of that write.
Expected: recover from nodes 2 and 3 fails and names --accept-loss (docs/operations/backup.md#damaged-sources).
Actual: it exits with status 0 and without the write, reports node 2 as intact, and sets may_lose_writes to false.
CASE_CONTROL=1 zeroes the segment from the first block of the write."""
import json
import os

import harness

BLOCK_BYTES = 4096
VALUE = b"held by B" + b"y" * 20000


def commit_unflushed_write():
    """Returns the killed cluster and the version of the write, or None if node 2 has the write in its ledger."""
    cluster = harness.start_cluster(3, "--insecure")
    cluster.wait_until_signed()
    if cluster.get_status(3).get("leader_id") == 3:  # An election would add an entry that node 3 lacks.
        return cluster.kill_nodes()
    cluster.kill_nodes(3)
    version = harness.parse_version(cluster.put_value("container", VALUE.decode()))
    cluster.kill_nodes(2, 1)
    if any(VALUE in path.read_bytes() for path in cluster.get_data_directory(2).glob("ledger/*.open")):
        return None
    return cluster, version


def run_recover(cluster):
    """Returns the last kept version, which is 0 after a failure, and the report or the standard error."""
    result = harness.run_command("recover", *map(cluster.get_data_directory, (2, 3)), "--dry-run", "--json", *cluster.get_trust_flags(),
                                 "--output-dir", cluster.directory / "recovered", check=False)
    if result.returncode != 0:
        return 0, result.stderr
    report = json.loads(result.stdout)
    return (harness.parse_version(report["parent"]["transaction_id"]),
            f"may_lose_writes={report['may_lose_writes']}, damage={report['survivors'][0].get('damage')}, warnings={report.get('warnings')}")


def check_behavior():
    committed = harness.wait_until(commit_unflushed_write, 60)
    harness.require_setup(committed, "a write that is only in the log", "it is in the ledger")
    cluster, version = committed
    kept_version, message = run_recover(cluster)
    harness.require_setup(kept_version >= version, f"version {version} is kept without a fault", message)
    segment_path, = (path for path in cluster.get_data_directory(2).glob("wal/*.segment") if VALUE in path.read_bytes())
    content = segment_path.read_bytes()
    block_index = content.index(VALUE) // BLOCK_BYTES + (0 if os.environ.get("CASE_CONTROL") == "1" else 2)
    segment_path.write_bytes(content[:block_index * BLOCK_BYTES].ljust(len(content), b"\0"))
    kept_version, message = run_recover(cluster)
    is_refused = kept_version == 0 and "--accept-loss" in message
    return is_refused or kept_version >= version, f"recover keeps version {kept_version} of {version}: {message}"


harness.run_case(check_behavior, "recover keeps the acknowledged write, or fails and names --accept-loss")
