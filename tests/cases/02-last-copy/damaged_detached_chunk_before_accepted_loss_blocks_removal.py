"""A damaged detached chunk blocks a removal while the archive cannot supply the first chunk after accept_loss_through, although the file precedes that chunk.

Input: three nodes with an archive. Node 3 is down while the others prune. accept_loss_through covers the first 40 chunks.
Node 3 returns and detaches its open first chunk, which is intact in the archive. One byte of that file is inverted, and one of the 41st archived chunk.
"member remove 3" follows. CASE_CONTROL=1 leaves the detached file intact.
Expected: node 3 is removed. "A chunk that no member has blocks neither a rebuild nor a removal" (docs/internals/recovery.md#old-chunks).
Actual: the check requires the 41st chunk, which the detached file cannot contain."""
import os
import time

import harness

LOST_CHUNK_INDEX = 40


def check_behavior() -> tuple[bool, str]:
    archive_directory = harness.create_directory("objects")
    cluster = harness.Cluster(3, "--insecure", "--archive", archive_directory, "--local-retention=128KiB", "--chunk-size=64KiB", "--snapshot-interval=100")
    config_paths = list(cluster.config_directory.glob("node-*/config.toml"))
    for path in config_paths:
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    cluster.import_rows("first", 20, 1000)
    version = cluster.wait_until_signed()
    cluster.stop_nodes(3)
    for batch_number in range(8):
        cluster.import_rows(f"rows/{batch_number}", 100, 10_000)

    def has_pruned() -> bool:
        cluster.import_rows(f"padding/{time.monotonic()}", 100, 1000)
        return all(cluster.get_status(node_id)["archive"]["pruned_version"] >= version + 700 for node_id in cluster.processes)

    harness.require_setup(harness.wait_until(has_pruned, 40, 0.5), f"the other nodes prune version {version + 700}", None)
    lost_path = sorted(archive_directory.rglob("*.chunk"))[LOST_CHUNK_INDEX]
    for path in config_paths:
        path.write_text(path.read_text().replace("[archive]\n", f"[archive]\naccept_loss_through = {int(lost_path.stem.split('-')[0]) - 1}\n"))
    for node_id in (1, 2):
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(node_id)
    time.sleep(8)  # An idle cluster trims its WAL, so that node 3 copies files.
    cluster.start_nodes(3)
    cluster.require_ready(1, 2, 3)
    harness.require_setup(harness.wait_until(lambda: not cluster.get_status(3).get("alarms"), 20), "the copy ends", cluster.get_status(3).get("alarms"))
    detached_paths = list(cluster.get_data_directory(3).glob("ledger.detached/*.open"))
    harness.require_setup(len(detached_paths) == 1, "one detached open chunk", detached_paths)
    if not os.environ.get("CASE_CONTROL"):
        harness.invert_byte(detached_paths[0], detached_paths[0].read_bytes().index(b"first/00002"))
    harness.invert_byte(lost_path, lost_path.stat().st_size // 2)
    time.sleep(2)
    result = cluster.run_client("member", "remove", 3, check=False)
    return result.returncode == 0, f"member remove has {harness.format_result(result)}"


harness.run_case(check_behavior, "node 3 leaves the cluster")
