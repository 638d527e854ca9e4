"""After a transient error in the listing of ledger/, a node copies its whole ledger again beside the intact original.

Input: the ledger of node 3 uses over half of an ext4 image. The node restarts, and its listings of ledger/ fail with EIO for 10 s. It then restarts without any error.
Expected: the node is ready and has all its chunks, since every file is intact.
Actual: the chunks stay in ledger.unreadable-TIME/, which the node neither reads nor deletes, and the second copy does not fit.
The case needs root, unshare, a loop device, mkfs.ext4 and strace. CASE_CONTROL=1 leaves out the listing errors."""
import pathlib
import shutil
import sys

import harness
from transient_listing_error_discards_last_chunk_copies import run_listing_outage

sys.path.append(str(pathlib.Path(__file__).resolve().parent.parent / "03-restore"))
from backup_never_repairs_unreadable_block_disk import DiskImage, enter_mount_namespace, run_tool


def check_behavior():
    disk = DiskImage("ext4")
    disk.unmount_image()
    run_tool("truncate", "-s", "800M", disk.image_path)
    run_tool("mkfs.ext4", "-q", "-F", "-m", "0", disk.image_path)
    disk.mount_image()
    cluster = harness.Cluster(3, "--insecure", "--snapshot-interval=100", "--chunk-size=4MiB")
    data_directory = cluster.get_data_directory(3)
    if data_directory.exists():
        shutil.move(data_directory, disk.directory)
    (disk.directory / "data").mkdir(exist_ok=True)
    data_directory.symlink_to(disk.directory / "data")
    cluster.start_all_nodes()
    for _ in range(860):
        cluster.put_value("key", "v" * 500_000)
    cluster.wait_until_signed()
    cluster.require_ready(3)

    def count_chunks():
        return len(list(data_directory.glob("ledger/*.chunk")))

    chunk_count, free_bytes = count_chunks(), shutil.disk_usage(disk.directory).free
    run_listing_outage(cluster, 3)
    is_repaired = harness.wait_until(lambda: count_chunks() >= chunk_count and cluster.wait_until_ready(3, timeout=0), 30)
    return is_repaired, (f"node 3 has {count_chunks()} of {chunk_count} chunks, its free space went from {free_bytes >> 20} to {shutil.disk_usage(disk.directory).free >> 20} MiB, "
                         f"and it answers {str(cluster.send_request(3, 'GET', '/readyz'))[:400]}")


enter_mount_namespace()
harness.run_case(check_behavior, "node 3 is ready with all its chunks within 30 s")
