"""A marker file with a corrupt inode ends the node at each start, so it answers no recovery query.

Input: the data directory of node 3 is on an ext4 image, where the inode of store-damaged is zeroed. Power fails everywhere, and all nodes boot.
Expected: node 3 answers recovery queries and names the file, and the others resume (docs/internals/recovery.md#damaged-inodes-and-directories).
Actual: node 3 exits, and the others wait for it.
The case needs root, unshare, a loop device, mkfs.ext4 and debugfs. CASE_CONTROL=1 leaves the inode intact."""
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
    cluster.kill_nodes()
    data_directory = cluster.get_data_directory(3)
    (data_directory / "store-damaged").write_text("store is damaged")
    run_tool("cp", "-a", data_directory, disk.directory)
    shutil.rmtree(data_directory)
    data_directory.symlink_to(disk.directory / "data")
    if not IS_CONTROL:
        disk.unmount_image()
        run_tool("debugfs", "-w", "-R", "clri data/store-damaged", disk.image_path)
        disk.mount_image()
    cluster.start_nodes(1, 2, 3, host="b")
    is_ready = cluster.wait_until_ready(1, 2, timeout=25)
    answer = str(cluster.send_request(3, "GET", "/readyz")[1])
    return is_ready and (IS_CONTROL or "store-damaged" in answer), (
        f"nodes 1 and 2 have is_ready={is_ready}; node 3 has exit status {cluster.processes[3].poll()} and answers {answer[:400]}")


enter_mount_namespace()
harness.run_case(check_behavior, "nodes 1 and 2 are ready within 25 s, and node 3 names the marker")
