"""After a reboot of all five nodes, one damaged directory block of ledger/ keeps the four intact nodes from serving.

Input: the data directory of node 3 is on an ext4 image, where the directory block of ledger/ is overwritten. CASE_DIRECTORY=snapshots selects that directory.
Expected: node 3 answers recovery queries from its intact WAL as a closed replica (docs/reference/guarantees.md), so the others elect a leader.
Actual: node 3 exits at each start after the failed listing, and the others wait for its answer.
The case needs root, unshare, a loop device, mkfs.ext4 and debugfs. CASE_CONTROL=1 damages the block of wal/ instead."""
import os
import pathlib
import shutil
import sys

import harness

sys.path.append(str(pathlib.Path(__file__).resolve().parent.parent / "03-restore"))
from backup_never_repairs_unreadable_block_disk import IS_CONTROL, DiskImage, enter_mount_namespace, run_tool


def check_behavior():
    disk = DiskImage("ext4")
    cluster = harness.start_cluster(5, "--insecure", "--snapshot-interval=50")
    cluster.import_rows("rows", 120)
    cluster.wait_until_signed()
    cluster.kill_nodes()
    data_directory = cluster.get_data_directory(3)
    run_tool("cp", "-a", data_directory, disk.directory)
    shutil.rmtree(data_directory)
    data_directory.symlink_to(disk.directory / "data")
    directory_name = "wal" if IS_CONTROL else os.environ.get("CASE_DIRECTORY", "ledger")
    disk.unmount_image()
    run_tool("debugfs", "-w", "-R", f"zap_block -f data/{directory_name} -p 165 0", disk.image_path)
    disk.mount_image()
    cluster.start_nodes(*cluster.node_ids, host="b")
    is_ready = cluster.wait_until_ready(1, 2, 4, 5, timeout=30)
    return is_ready, (f"node 1 answers {cluster.send_request(1, 'GET', '/readyz')}; node 3 has exit status {cluster.processes[3].poll()} "
                      f"and the last log line {cluster.read_log(3).splitlines()[-1]!r}")


enter_mount_namespace()
harness.run_case(check_behavior, "the four intact nodes are ready within 30 s")
