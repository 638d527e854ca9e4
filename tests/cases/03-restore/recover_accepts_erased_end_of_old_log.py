"""`recover` needs no --accept-loss if the last write of a log of an earlier release is erased.

Input: three nodes run release 0.1.0. Node 3 is killed, and nodes 1 and 2 commit a write. Node 1 is lost. Node 2 has the write only in its log.
Either its segment is zeroed from the first block of that write, or a byte of the write is inverted and release 0.1.0 starts after a reboot.
Expected: recover from nodes 2 and 3 fails and names --accept-loss (docs/backup.md#damaged-sources).
Actual: it exits with status 0 and without the write.
CASE_CONTROL=1 runs the nodes with the binary under test. The case needs LEDGERKV_TEST_OLD_BINARY."""
import os
import shutil
import sys

import harness
from recover_takes_lagging_log_for_hidden_end_setup import IS_CONTROL, VALUE, commit_unflushed_write, run_recover

BLOCK_BYTES = 4096


def zero_log_end(_, segment_path):
    content = segment_path.read_bytes()
    segment_path.write_bytes(content[:content.index(VALUE) // BLOCK_BYTES * BLOCK_BYTES].ljust(len(content), b"\0"))


def reboot_with_inverted_byte(cluster, segment_path):
    harness.invert_byte(segment_path, segment_path.read_bytes().index(VALUE))
    damaged = segment_path.read_bytes()
    shutil.rmtree(cluster.get_runtime_directory(2))
    cluster.start_nodes(2)
    harness.require_setup(harness.wait_until(lambda: segment_path.read_bytes() != damaged, 20), "node 2 erases the write", "its segment is unchanged")
    cluster.kill_nodes(2)


def check_behavior():
    binary, old_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_OLD_BINARY")
    harness.require_setup(old_binary, "the path of release 0.1.0 in LEDGERKV_TEST_OLD_BINARY", old_binary)
    losses = []
    for damage_log in zero_log_end, reboot_with_inverted_byte:
        sys.argv[1] = binary if IS_CONTROL else old_binary
        survivors = harness.wait_until(commit_unflushed_write, 40)
        harness.require_setup(survivors, "a write that is only in the log", "it is in the ledger")
        cluster, version, segment_path = survivors
        damage_log(cluster, segment_path)
        sys.argv[1] = binary
        kept_version, message = run_recover(cluster)
        if kept_version < version and not (kept_version == 0 and "--accept-loss" in message):
            losses.append(f"after {damage_log.__name__}, recover keeps version {kept_version} of {version} {message}")
    return not losses, "; ".join(losses) or "each run keeps the write or refuses"


harness.run_case(check_behavior, "recover keeps the acknowledged write, or fails and names --accept-loss")
