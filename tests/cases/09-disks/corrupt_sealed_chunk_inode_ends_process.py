"""A sealed chunk with a corrupt inode is not repaired, and the node exits.

Input: the data directory of node 3 is on an ext4 image, where the inode of one sealed chunk is zeroed. Both peers are intact. A client reads histories.
Expected: an unreadable sealed chunk is replaced while the node serves (docs/internals/recovery.md).
Actual: the node stops serving, and then exits.
The case needs root, unshare, a loop device, mkfs.ext4 and debugfs. CASE_CONTROL=1 deletes the file instead."""
import pathlib
import shutil
import sys

import harness

sys.path.append(str(pathlib.Path(__file__).resolve().parent.parent / "03-restore"))
from backup_never_repairs_unreadable_block_disk import IS_CONTROL, DiskImage, enter_mount_namespace, run_tool


def check_behavior():
    disk = DiskImage("ext4")
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=50", "--chunk-size=16KiB")
    cluster.import_rows("rows", 1000)
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    data_directory = cluster.get_data_directory(3)
    run_tool("cp", "-a", data_directory, disk.directory)
    shutil.rmtree(data_directory)
    data_directory.symlink_to(disk.directory / "data")
    path = sorted(data_directory.glob("ledger/*.chunk"))[2]
    if IS_CONTROL:
        path.unlink()
    else:
        disk.unmount_image()
        run_tool("debugfs", "-w", "-R", f"clri data/ledger/{path.name}", disk.image_path)
        disk.mount_image()
    cluster.start_nodes(3)

    def has_all_histories():
        return all(cluster.send_request(3, "GET", f"/v1/history/rows/{index:05}")[0] == 200 for index in range(0, 1000, 20))

    is_repaired = harness.wait_until(has_all_histories, 25)
    return is_repaired, f"node 3 has is_repaired={is_repaired}, exit status {cluster.processes[3].poll()} and the last log line {cluster.read_log(3).splitlines()[-1]!r}"


enter_mount_namespace()
harness.run_case(check_behavior, "node 3 answers every history within 25 s")
