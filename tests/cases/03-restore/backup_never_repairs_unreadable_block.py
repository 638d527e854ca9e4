"""One unreadable block in a backup location stops every later backup to it, and is never repaired.

Input: a backup in a directory on a btrfs image, which returns EIO for a block with a wrong checksum, as any file system does for a bad sector.
One byte of the newest sealed chunk is inverted in the image. The cluster commits more rows, and is backed up twice.
Expected: the run copies the damaged chunk again (docs/internals/backup.md#checks-of-the-location), and the location restores the new rows.
Actual: each run fails with "stored bytes are unreadable" before it stores anything, and the location stays unrestorable.
The case needs root, unshare, a loop device and mkfs.btrfs. CASE_CONTROL=1 inverts the same byte through the file instead."""
import harness
from backup_never_repairs_unreadable_block_disk import DiskImage, enter_mount_namespace, import_random_rows


def check_behavior():
    disk = DiskImage()
    cluster = harness.start_cluster(1, "--chunk-size=64KiB", "--snapshot-interval=200")
    import_random_rows(cluster, "first", 500)
    cluster.run_client("backup", disk.directory)
    disk.damage_block(max(disk.directory.glob("*/ledger/**/*.chunk")), 2)
    import_random_rows(cluster, "second", 500)
    results = [cluster.run_client("backup", disk.directory, check=False) for _ in range(2)]
    restored = cluster.run_restore(disk.directory, "--dry-run", check=False)
    return results[-1].returncode == restored.returncode == 0, f"the second backup has {harness.format_result(results[-1])}; restore has exit status {restored.returncode}"


enter_mount_namespace()
harness.run_case(check_behavior, "backup repairs the chunk, and the location is restorable")
