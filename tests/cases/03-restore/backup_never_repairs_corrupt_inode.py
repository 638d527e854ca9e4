"""One object with a corrupt inode fails every later backup to its location.

Input: a backup in a directory on an ext4 image, where the inode of the newest sealed chunk is zeroed. The cluster commits more rows, and is backed up.
Expected: such a file is damaged, so the run copies the chunk again (docs/internals/backup.md#checks-of-the-location), and the location is restorable.
Actual: ext4 refuses to rename the file with EUCLEAN, so each run fails, and the location stays unrestorable.
The case needs root, unshare, a loop device, mkfs.ext4 and debugfs. CASE_CONTROL=1 deletes the chunk instead."""
import harness
from backup_never_repairs_unreadable_block_disk import IS_CONTROL, DiskImage, enter_mount_namespace, import_random_rows, run_tool


def check_behavior():
    disk = DiskImage("ext4")
    cluster = harness.start_cluster(1, "--chunk-size=64KiB", "--snapshot-interval=200")
    import_random_rows(cluster, "first", 500)
    cluster.run_client("backup", disk.directory)
    chunk_path = max(disk.directory.glob("*/ledger/**/*.chunk"))
    if IS_CONTROL:
        chunk_path.unlink()
    else:
        disk.unmount_image()
        run_tool("debugfs", "-w", "-R", f"clri {chunk_path.relative_to(disk.directory)}", disk.image_path)
        disk.mount_image()
    import_random_rows(cluster, "second", 500)
    result = cluster.run_client("backup", disk.directory, check=False)
    restored = cluster.run_restore(disk.directory, "--dry-run", check=False)
    return result.returncode == restored.returncode == 0, f"backup has {harness.format_result(result)}; restore has exit status {restored.returncode}"


enter_mount_namespace()
harness.run_case(check_behavior, "backup repairs the chunk, and the location is restorable")
