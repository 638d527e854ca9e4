"""A snapshot file with a corrupt inode ends the process when it expires, and at every later start.

Input: the data directory of node 3 is on an ext4 image, where the inode of the oldest snapshot manifest is zeroed. Both peers are intact, and writes continue.
Expected: a damaged snapshot file is replaced while the node serves, or is left in snapshots.damaged/ by a rebuild (docs/internals/recovery.md).
Actual: the unlink fails with EUCLEAN, which counts as a failed write. No rebuild starts, and each start repeats the unlink.
The case needs root, unshare, a loop device, mkfs.ext4 and debugfs. CASE_CONTROL=1 inverts a byte of the file instead."""
import pathlib
import shutil
import sys

import harness

sys.path.append(str(pathlib.Path(__file__).resolve().parent.parent / "03-restore"))
from backup_never_repairs_unreadable_block_disk import IS_CONTROL, DiskImage, enter_mount_namespace, run_tool


def check_behavior():
    disk = DiskImage("ext4")
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=50")
    cluster.import_rows("rows", 600)
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    data_directory = cluster.get_data_directory(3)
    run_tool("cp", "-a", data_directory, disk.directory)
    shutil.rmtree(data_directory)
    data_directory.symlink_to(disk.directory / "data")
    path = min(data_directory.glob("snapshots/*.manifest"))
    if IS_CONTROL:
        harness.invert_byte(path, 20)
    else:
        disk.unmount_image()
        run_tool("debugfs", "-w", "-R", f"clri data/snapshots/{path.name}", disk.image_path)
        disk.mount_image()
    exit_statuses = []
    for start_index in range(2):
        cluster.start_nodes(3)
        cluster.wait_until_ready(3, timeout=10)
        cluster.import_rows(f"later/{start_index}", 3000)
        harness.wait_until(cluster.processes[3].poll, 6)
        is_ready = cluster.wait_until_ready(3, timeout=10)
        exit_statuses.append(cluster.processes[3].poll())
        cluster.kill_nodes(3)
    return is_ready, f"node 3 has is_ready={is_ready}, exit statuses {exit_statuses} and the last log line {cluster.read_log(3).splitlines()[-1]!r}"


enter_mount_namespace()
harness.run_case(check_behavior, "node 3 is ready after its second start")
