"""`recover` takes the log of a lagging survivor for a copy of the entries that damage hides in another.

Input: node 3 is killed, and nodes 1 and 2 commit a write. Node 1 is lost. Node 2 has the write only in its log, whose segment is then
zeroed from the block of that write, truncated there, or deleted. Or the whole log is deleted, or node 2 starts once with the zeroed segment.
Expected: recover from nodes 2 and 3 fails and names --accept-loss (docs/operations/backup.md#damaged-sources). With node 1 too it needs no flag.
Actual: it exits with status 0 and without the write.
CASE_CONTROL=1 leaves out the damage."""
import shutil

import harness
from recover_takes_lagging_log_for_hidden_end_setup import IS_CONTROL, VALUE, create_survivors, run_recover

BLOCK_BYTES = 4096


def check_behavior():
    cluster, version, segment_path = create_survivors()
    content = segment_path.read_bytes()
    prefix = content[:content.index(VALUE) // BLOCK_BYTES * BLOCK_BYTES]
    data_directory, intact_directory = cluster.get_data_directory(2), cluster.directory / "intact"
    shutil.copytree(data_directory, intact_directory)

    def zero_end():
        segment_path.write_bytes(prefix.ljust(len(content), b"\0"))

    def restart_with_zeroed_end():
        zero_end()
        cluster.start_nodes(2, host="b")
        is_rejoining = harness.wait_until(lambda: cluster.get_status(2).get("role") == "recovering", 20)
        harness.require_setup(is_rejoining, "node 2 has opened its log", cluster.get_status(2))
        cluster.kill_nodes(2)

    faults = {"zeroed": zero_end, "truncated": lambda: segment_path.write_bytes(prefix), "partly deleted": segment_path.unlink,
              "deleted": lambda: shutil.rmtree(segment_path.parent), "zeroed and reopened": restart_with_zeroed_end}
    failures = []
    for name, damage_log in faults.items():
        shutil.rmtree(data_directory)
        shutil.copytree(intact_directory, data_directory)
        if not IS_CONTROL:
            damage_log()
        kept_version, message = run_recover(cluster)
        if kept_version < version and (kept_version or "--accept-loss" not in message):
            failures.append(f"with a {name} log, recover keeps version {kept_version} of {version} {message}")
        kept_version, message = run_recover(cluster, node_ids=(1, 2, 3))
        if kept_version < version:
            failures.append(f"with a {name} log and two intact logs, recover keeps version {kept_version} of {version} {message}")
    return not failures, "; ".join(failures) or "each run keeps the write or refuses"


harness.run_case(check_behavior, "recover keeps the acknowledged write, or fails and names --accept-loss")
