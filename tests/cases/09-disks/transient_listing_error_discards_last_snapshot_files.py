"""A transient error in the listing of snapshots/ makes the only node discard the files from which it would rebuild its store.

Input: a cluster of one node stops, and its store's MANIFEST is overwritten. At the next start, listings of snapshots/ fail with EIO for 10 s.
The snapshot files are intact. The node then restarts without any error.
Expected: it rebuilds its store from its snapshot files, and serves every key (docs/internals/recovery.md#disk-errors).
Actual: it replaces snapshots/ with an empty directory, and never becomes ready.
The case needs strace. CASE_CONTROL=1 leaves out the listing errors."""
import shutil
import time

import harness
from transient_listing_error_discards_last_chunk_copies import kill_tracer, start_node_with_errors


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(1, "--insecure")
    cluster.put_value("container", "held")
    cluster.import_rows("rows", 6600, 1000)
    directory = cluster.get_data_directory(1).resolve()
    harness.require_setup(harness.wait_until(lambda: len(list(directory.glob("wal/*.segment"))) == 1, 30), "the node has shrunk its WAL", None)
    cluster.stop_nodes(1)
    (directory / "store" / "MANIFEST").write_bytes(b"damaged")
    tracer = start_node_with_errors(cluster, 1, directory / "snapshots", "getdents64")
    time.sleep(10)
    kill_tracer(tracer)
    time.sleep(1)
    cluster.start_nodes(1)
    is_ready = cluster.wait_until_ready(1)
    return is_ready and cluster.get_value("container") == "held", f"the node answers {str(cluster.send_request(1, 'GET', '/readyz')[1])[:500]}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "the node serves its keys within 20 s")
