"""A backup that fails at a corrupt inode does not say how to continue.

Input: that of backup_never_repairs_corrupt_inode. Then e2fsck repairs the image, and the backup is repeated.
Expected: the error names fsck (docs/internals/backup.md#checks-of-the-location), and the next run makes the location restorable.
Actual: the error only says that a rename failed.
The case needs root, unshare, a loop device and e2fsprogs. CASE_CONTROL=1 leaves out the damage."""
import subprocess

import harness
from backup_never_repairs_unreadable_block_disk import IS_CONTROL, DiskImage, enter_mount_namespace, import_random_rows, run_tool


def check_behavior():
    disk = DiskImage("ext4")
    cluster = harness.start_cluster(1, "--chunk-size=64KiB", "--snapshot-interval=200")
    import_random_rows(cluster, "first", 500)
    cluster.run_client("backup", disk.directory)
    chunk_path = max(disk.directory.glob("*/ledger/**/*.chunk"))
    if not IS_CONTROL:
        disk.unmount_image()
        run_tool("debugfs", "-w", "-R", f"clri {chunk_path.relative_to(disk.directory)}", disk.image_path)
        disk.mount_image()
    import_random_rows(cluster, "second", 500)
    result = cluster.run_client("backup", disk.directory, check=False)
    if result.returncode != 0 and "fsck" not in result.stderr:
        return False, f"backup has {harness.format_result(result)}"
    disk.unmount_image()
    repair = subprocess.run(["e2fsck", "-fy", disk.image_path], capture_output=True, text=True)
    harness.require_setup(repair.returncode in (0, 1), "e2fsck repairs the image", repair.stdout)
    disk.mount_image()
    result = cluster.run_client("backup", disk.directory, check=False)
    restored = cluster.run_restore(disk.directory, "--dry-run", check=False)
    return result.returncode == restored.returncode == 0, f"after e2fsck, backup has {harness.format_result(result)}; restore has exit status {restored.returncode}"


enter_mount_namespace()
harness.run_case(check_behavior, "the error names fsck, after which a backup makes the location restorable")
