"""After a failed read of its intact local chunk, a node prunes it although the archive has a chunk of another history.

Input: one node with an archive. The first chunk of an earlier run with the same configuration, and its attestation, replace the archived ones.
The node has restarted and verified its chunks. Reads of its first chunk then fail with EIO, while that chunk passes the retention.
Expected: "another history, or a missing or differing chunk" raises an alarm and stops pruning (docs/operations/archive.md#outages-and-alarms).
Before the fix, the pruner skipped the comparison after any error, and deleted the only copy without an alarm.
The case needs strace. CASE_CONTROL=1 leaves out the errors."""
import shutil
import time

import harness
from transient_listing_error_discards_last_chunk_copies import start_node_with_errors

VALUE = "held by the first owner"
FIRST_CHUNK_LAST_VERSION = 41


def write_history(cluster, value):
    """Runs the node until its first chunks are archived and scrubbed, and returns the ID of the write of value."""
    cluster.start_all_nodes()
    transaction_id = cluster.put_value("container", value)
    cluster.put_value("container", "held by the second owner")
    while harness.parse_version(cluster.put_value("counter", "1")) < FIRST_CHUNK_LAST_VERSION:
        pass
    cluster.put_value("large", "v" * 65_000)
    cluster.import_rows("rows", 600, 1000)
    cluster.wait_until_signed()
    harness.require_setup(harness.wait_until(lambda: cluster.get_status()["archive"]["archived_version"] > 550, 25), "archived chunks", cluster.get_status())
    time.sleep(3)
    cluster.stop_nodes()
    return transaction_id


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    archive_directory = harness.create_directory("objects")
    cluster = harness.Cluster(1, "--insecure", "--archive", archive_directory, "--local-retention=128KiB", "--chunk-size=64KiB", "--snapshot-interval=50")
    unused_directory = shutil.copytree(cluster.config_directory, harness.create_directory("unused") / "cluster")
    write_history(cluster, VALUE.upper())
    shutil.rmtree(cluster.config_directory)
    shutil.rmtree(cluster.get_runtime_directory(1), ignore_errors=True)
    unused_directory.rename(cluster.config_directory)
    other_directory = archive_directory.rename(harness.create_directory("other") / "objects")
    archive_directory.mkdir()
    transaction_id = write_history(cluster, VALUE)
    path = min(cluster.get_data_directory(1).glob("ledger/*.chunk"))
    harness.require_setup(path.name == min(other_directory.rglob("*.chunk")).name, "first chunks with the same versions", path.name)

    # strace fails the reads of failing_path, so the errors start when the chunk becomes a link to it.
    failing_path = harness.create_directory("failing") / "chunk"
    start_node_with_errors(cluster, 1, failing_path, "read,pread64")
    cluster.require_ready(1)
    time.sleep(10)  # The node verifies its chunks.
    for source in other_directory.rglob("*"):
        name = source.relative_to(other_directory)
        if source.is_file() and path.stem.split("-")[1] in str(name) and (source.suffix == ".chunk" or "attestation" in str(name)):
            shutil.copy(source, archive_directory / name)
    path.rename(failing_path)
    path.symlink_to(failing_path)
    for batch_number in range(12):
        cluster.run_client("import", "-", input_text=harness.format_rows(f"padding/{batch_number}", 200, 300), check=False, kill_after=3)
        time.sleep(1)
    harness.wait_until(lambda: not path.is_symlink() or cluster.has_archive_alarm(), 15)
    archive_status = cluster.get_status().get("archive", {})
    is_pruned = archive_status.get("pruned_version", 0) >= FIRST_CHUNK_LAST_VERSION
    status = cluster.send_request(1, "GET", f"/v1/kv/container?as_of={transaction_id}")[0]
    return not is_pruned, f"the archive status is {archive_status}, the chunk exists: {path.is_symlink()}, and the read of {transaction_id} has status {status}"


harness.run_case(check_behavior, "the node keeps its first chunk")
