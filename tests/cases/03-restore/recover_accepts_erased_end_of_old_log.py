"""`recover` needs no --accept-loss if the last write of a log of an earlier release is erased.

Input: three nodes run release 0.1.0. Node 3 is killed, and nodes 1 and 2 commit a write. Node 1 is lost. Node 2 has the write only in its log.
Either its segment is zeroed from the first block of that write, or a byte of the write is inverted and release 0.1.0 starts after a reboot.
Expected: recover from nodes 2 and 3 fails and names --accept-unmarked-log or --accept-loss (docs/operations/backup.md#damaged-sources).
Actual: it exits with status 0 and without the write.
CASE_CONTROL=1 erases nothing, and requires that --accept-unmarked-log keeps the write."""
import harness
from recover_takes_lagging_log_for_hidden_end_setup import IS_CONTROL, VALUE, run_recover
from stored_data import StoredCluster

BLOCK_BYTES = 4096


def zero_log_end(cluster: StoredCluster) -> None:
    segment_path, = cluster.get_data_directory(2).glob("wal/*.segment")
    content = segment_path.read_bytes()
    segment_path.write_bytes(content[:content.index(VALUE) // BLOCK_BYTES * BLOCK_BYTES].ljust(len(content), b"\0"))


def reboot_with_inverted_byte(cluster: StoredCluster) -> None:
    cluster.get_data_directory(2).rename(cluster.stored_directory / "intact-node-2")
    (cluster.stored_directory / "rebooted-node-2").rename(cluster.get_data_directory(2))


def check_behavior():
    if IS_CONTROL:
        cluster = StoredCluster("0.1.0-write-in-one-log")
        kept_version, message = run_recover(cluster, "--accept-unmarked-log")
        return kept_version >= cluster.answers["version"], f"recover keeps version {kept_version} {message}"
    losses = []
    for damage_log in zero_log_end, reboot_with_inverted_byte:
        cluster = StoredCluster("0.1.0-write-in-one-log")
        version = cluster.answers["version"]
        damage_log(cluster)
        kept_version, message = run_recover(cluster)
        if kept_version < version and not (kept_version == 0 and ("--accept-unmarked-log" in message or "--accept-loss" in message)):
            losses.append(f"after {damage_log.__name__}, recover keeps version {kept_version} of {version} {message}")
    return not losses, "; ".join(losses) or "each run keeps the write or refuses"


harness.run_case(check_behavior, "recover keeps the acknowledged write, or fails and names the flag that accepts its loss")
