"""The local rebuild of a pruned node deletes its intact base and deltas, and the node never serves again.

Input: one node with an archive. It has pruned its first chunks, and its WAL still begins at the first entry.
One byte of store/MANIFEST is inverted while the node is stopped. Every snapshot file and the WAL are intact.
Expected: the node rebuilds its store from its base and deltas, and serves every value.
Actual: it chooses the empty store as its base, which deletes every snapshot file. The replay needs the pruned records, so it waits for a peer indefinitely.
CASE_CONTROL=1 inverts the same byte on a node without an archive."""
import os

from harness import create_directory, invert_byte, require_setup, run_case, start_cluster, wait_until

IS_CONTROL = bool(os.environ.get("CASE_CONTROL"))


def check_rebuild():
    archive_flags = [] if IS_CONTROL else ["--archive", create_directory("archive"), "--local-retention=8KiB"]
    cluster = start_cluster(1, "--insecure", "--snapshot-interval=50", "--chunk-size=4KiB", *archive_flags)
    data_directory = cluster.get_data_directory(1)
    cluster.import_rows("cargo", 3000, 10)
    cluster.wait_until_signed()
    require_setup(IS_CONTROL or wait_until(lambda: cluster.get_status()["archive"]["pruned_version"] > 0, 30), "a pruned chunk", cluster.get_status())
    cluster.stop_nodes()

    def count_snapshot_files():
        return len(list((data_directory / "snapshots").iterdir()))

    file_count = count_snapshot_files()
    require_setup(any(data_directory.glob("snapshots/base-*")), "a base", "none")
    require_setup(any(b"cargo/00000" in path.read_bytes() for path in data_directory.glob("wal/*.segment")), "the first row in the WAL", "it was trimmed")
    invert_byte(data_directory / "store/MANIFEST", 5)
    cluster.start_nodes(1)
    is_served = cluster.wait_until_ready(1, timeout=25) and all(cluster.get_value(f"cargo/{index:05}") for index in range(0, 3000, 100))
    return is_served, f"{count_snapshot_files()} of {file_count} snapshot files remain, and the node reports {cluster.send_request(1, 'GET', '/readyz')[1]}"


run_case(check_rebuild, "the node serves every value again")
