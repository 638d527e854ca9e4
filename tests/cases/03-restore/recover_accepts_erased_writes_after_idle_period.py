"""`recover` needs no --accept-loss if the writes that follow an idle period are erased.

Input: three nodes commit 8 MB and stay idle, so each replaces its log with one empty segment. Node 3 is killed, and nodes 1 and 2 commit a write.
Node 1 is lost. Node 2 has the write only in its log, and its segment is zeroed from the first block of that write.
Expected: recover from nodes 2 and 3 fails and names --accept-loss (docs/operations/backup.md#damaged-sources).
Actual: it exits with status 0 and without the write, because an empty log has no end marker.
CASE_CONTROL=1 commits no 8 MB, so the log is not replaced."""
import harness
from recover_takes_lagging_log_for_hidden_end_setup import IS_CONTROL, VALUE, run_recover

BLOCK_BYTES = 4096


def commit_write_after_idle_period():
    """Returns the killed cluster and the version of the write, or None if node 2 has the write in its ledger."""
    cluster = harness.start_cluster(3, "--insecure")
    cluster.run_client("member", "transfer-leader", "1")
    directory = cluster.get_data_directory(2)
    for _ in range(0 if IS_CONTROL else 16):
        cluster.put_value("manifest", "v" * 500_000)
    cluster.wait_until_signed()
    is_shrunk = harness.wait_until(lambda: sum(path.stat().st_size for path in directory.glob("wal/*.segment")) <= 1 << 20, 20, 0.5)
    harness.require_setup(is_shrunk, "a log of 1 MiB within 20 s", list(directory.glob("wal/*")))
    cluster.kill_nodes(3)
    version = harness.parse_version(cluster.put_value("container", VALUE.decode()))
    cluster.kill_nodes(2, 1)
    return None if any(VALUE in path.read_bytes() for path in directory.glob("ledger/*.open")) else (cluster, version)


def check_behavior():
    survivors = harness.wait_until(commit_write_after_idle_period, 60)
    harness.require_setup(survivors, "a write that is only in the log", "it is in the ledger")
    cluster, version = survivors
    kept_version, message = run_recover(cluster)
    harness.require_setup(kept_version >= version, f"version {version} is kept without a fault", message)
    segment_path, = (path for path in cluster.get_data_directory(2).glob("wal/*.segment") if VALUE in path.read_bytes())
    content = segment_path.read_bytes()
    offset = content.index(VALUE) // BLOCK_BYTES * BLOCK_BYTES
    segment_path.write_bytes(content[:offset].ljust(len(content), b"\0"))
    kept_version, message = run_recover(cluster)
    return kept_version >= version or kept_version == 0 and "--accept-loss" in message, (
        f"with zeros from offset {offset}, recover keeps version {kept_version} of {version} {message}")


harness.run_case(check_behavior, "recover keeps the acknowledged write, or fails and names --accept-loss")
