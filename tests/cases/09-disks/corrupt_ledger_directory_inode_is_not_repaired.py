"""A node whose ledger/ directory has a corrupt inode does not repair itself.

Input: the data directory of node 3 is on an ext4 image, where the inode of ledger/ is zeroed. Both peers are intact.
Expected: a damaged directory is repaired automatically (docs/reference/guarantees.md).
Actual: ext4 can neither rename nor remove that entry, so the node waits for a repair of the file system.
The case needs root, unshare, a loop device, mkfs.ext4 and debugfs. CASE_CONTROL=1 overwrites the directory block instead."""
import pathlib
import shutil
import sys

import harness

sys.path.append(str(pathlib.Path(__file__).resolve().parent.parent / "03-restore"))
from backup_never_repairs_unreadable_block_disk import IS_CONTROL, DiskImage, enter_mount_namespace, run_tool


def check_behavior():
    disk = DiskImage("ext4")
    cluster = harness.start_cluster(3, "--insecure")
    cluster.wait_until_signed()
    cluster.kill_nodes(3)
    data_directory = cluster.get_data_directory(3)
    run_tool("cp", "-a", data_directory, disk.directory)
    shutil.rmtree(data_directory)
    data_directory.symlink_to(disk.directory / "data")
    disk.unmount_image()
    run_tool("debugfs", "-w", "-R", "zap_block -f data/ledger -p 165 0" if IS_CONTROL else "clri data/ledger", disk.image_path)
    disk.mount_image()
    cluster.start_nodes(3)
    is_ready = cluster.wait_until_ready(3, timeout=25)
    return is_ready, f"node 3 has is_ready={is_ready}, exit status {cluster.processes[3].poll()} and the last log line {cluster.read_log(3).splitlines()[-1]!r}"


enter_mount_namespace()
harness.run_case(check_behavior, "node 3 is ready within 25 s")
