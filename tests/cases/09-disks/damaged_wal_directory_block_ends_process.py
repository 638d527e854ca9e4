"""A WAL whose directory block is damaged is not moved aside on ext4, and the node exits after every start.

Input: the data directory of node 3 is on an ext4 image, where the directory block of wal/ is overwritten. Its inode and both peers are intact.
Expected: a WAL that cannot be listed is moved aside, and the node rejoins as a lost disk (docs/internals/recovery.md).
Actual: a rename to another parent must update ".." in the damaged block, so the move into wal.damaged/ fails with EBADMSG.
The case needs root, unshare, a loop device, mkfs.ext4 and debugfs. CASE_CONTROL=1 renames the damaged directory within its parent before the start."""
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
    run_tool("debugfs", "-w", "-R", "zap_block -f data/wal -p 165 0", disk.image_path)
    disk.mount_image()
    if IS_CONTROL:
        (data_directory / "wal").rename(data_directory / "wal.unreadable")
    cluster.start_nodes(3)
    is_ready = cluster.wait_until_ready(3, timeout=25)
    return is_ready, f"node 3 has is_ready={is_ready}, exit status {cluster.processes[3].poll()} and the last log line {cluster.read_log(3).splitlines()[-1]!r}"


enter_mount_namespace()
harness.run_case(check_behavior, "node 3 is ready within 25 s")
