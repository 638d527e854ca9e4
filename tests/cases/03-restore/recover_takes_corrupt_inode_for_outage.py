"""`recover` fails for good if the file system of a survivor reports a corrupt inode for a file that the command does not need.

Input: node 3 stops, and nodes 1 and 2 commit a write. Node 1 is lost. The data directory of node 2 is on an ext4 image, where the inode of its
newest delta is zeroed, as after a lost metadata write. Opening that file gives EUCLEAN ("structure needs cleaning"). Its ledger and its log are intact.
Expected: recover keeps the write. It passes "over damage that [it does] not need", such as that of a store (docs/operations/backup.md#damaged-sources).
Actual: it takes the error for a failure of the host, and fails at each attempt, also with --accept-loss. Without node 2 the write is lost.
The case needs root, unshare, a loop device, mkfs.ext4 and debugfs. CASE_CONTROL=1 inverts a byte of the delta instead."""
import json

import harness
from backup_never_repairs_unreadable_block_disk import IS_CONTROL, DiskImage, enter_mount_namespace, run_tool


def check_behavior():
    disk = DiskImage("ext4")
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=50")
    cluster.import_rows("rows", 200)
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    version = harness.parse_version(cluster.put_value("container", "held by B"))
    cluster.stop_nodes()
    run_tool("cp", "-a", cluster.get_data_directory(2), disk.directory)
    delta_path = max(disk.directory.glob("data/snapshots/*.delta"))
    if IS_CONTROL:
        harness.invert_byte(delta_path, 10)
    else:
        disk.unmount_image()
        run_tool("debugfs", "-w", "-R", f"clri {delta_path.relative_to(disk.directory)}", disk.image_path)
        disk.mount_image()
    result = harness.run_command("recover", disk.directory / "data", cluster.get_data_directory(3), "--accept-loss", "--dry-run", "--json",
                                 *cluster.get_trust_flags(), "--output-dir", cluster.directory / "recovered", check=False)
    is_kept = result.returncode == 0 and harness.parse_version(json.loads(result.stdout)["parent"]["transaction_id"]) >= version
    return is_kept, f"recover has {harness.format_result(result)}"


enter_mount_namespace()
harness.run_case(check_behavior, "recover keeps the write that only node 2 has")
