"""After a reboot of all nodes, a corrupt inode of one node's WAL directory keeps the whole cluster from serving.

Input: three nodes restart as after a power loss. The data directory of node 3 is on an ext4 image, where the inode of wal/ is zeroed.
Expected: node 3 answers recovery queries as a lost disk, so the others elect a leader (docs/internals/recovery.md).
Actual: the EUCLEAN of mkdir counts as a failed write, so node 3 exits at each start, and no peer becomes ready.
The case needs root, unshare, a loop device, mkfs.ext4 and debugfs. CASE_CONTROL=1 deletes the directory instead."""
import pathlib
import shutil
import sys

import harness

sys.path.append(str(pathlib.Path(__file__).resolve().parent.parent / "03-restore"))
from backup_never_repairs_unreadable_block_disk import IS_CONTROL, DiskImage, enter_mount_namespace, run_tool


def check_behavior():
    disk = DiskImage("ext4")
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=50")
    cluster.import_rows("rows", 120)
    cluster.wait_until_signed()
    cluster.kill_nodes()
    data_directory = cluster.get_data_directory(3)
    shutil.move(data_directory, disk.directory)
    data_directory.symlink_to(disk.directory / "data")
    if IS_CONTROL:
        run_tool("rm", "-r", data_directory / "wal")
    else:
        disk.unmount_image()
        run_tool("debugfs", "-w", "-R", "clri data/wal", disk.image_path)
        disk.mount_image()
    cluster.start_nodes(1, 2, 3, host="b")
    is_ready = cluster.wait_until_ready(1, timeout=30)
    return is_ready, f"node 1 has is_ready={is_ready}; node 3 has exit status {cluster.processes[3].poll()} and the last log line {cluster.read_log(3).splitlines()[-1]!r}"


enter_mount_namespace()
harness.run_case(check_behavior, "node 1 is ready within 30 s")
