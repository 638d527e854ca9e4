"""One unreadable block in the newest increment of an archive makes the whole archive unusable for `restore` and `recover`.

Input: an archive in a directory on a btrfs image. The cluster is killed, and one block of the last large increment returns EIO.
`restore --to` asks for a version in the first chunk, and `recover --history --accept-loss` has a survivor with every record.
Expected: both succeed. They "pass over damage that they do not need", and a file "whose read fails with an I/O error, is damaged" (docs/operations/backup.md#damaged-sources).
Actual: both fail at each attempt with "stored bytes are unreadable", and name no remedy.
The case needs root, unshare, a loop device and mkfs.btrfs. CASE_CONTROL=1 inverts the same byte through the file instead."""
import harness
from backup_never_repairs_unreadable_block_disk import DiskImage, enter_mount_namespace, import_random_rows


def check_behavior():
    disk = DiskImage()
    cluster = harness.start_cluster(1, "--chunk-size=64KiB", "--archive", disk.directory)
    early_version = cluster.wait_until_signed()
    import_random_rows(cluster, "rows", 560)
    version = cluster.wait_until_signed()

    def list_increments():
        return sorted(disk.directory.glob("*/increments/*.increment"))

    def is_archived():
        return len(list(disk.directory.glob("*/ledger/**/*.chunk"))) == 2 and any(int(path.name[:20]) > version for path in list_increments())

    harness.require_setup(harness.wait_until(is_archived, 30), f"two chunks, and an increment after version {version}", list_increments())
    cluster.kill_nodes()
    disk.damage_block([path for path in list_increments() if path.stat().st_size > 8192][-1], 1)
    restored = cluster.run_restore(disk.directory, f"--to={early_version}", "--dry-run", check=False)
    recovered = harness.run_command("recover", cluster.get_data_directory(1), "--history", disk.directory, "--accept-loss", "--dry-run",
                                    *cluster.get_trust_flags(), "--output-dir", cluster.directory / "recovered", check=False)
    return restored.returncode == recovered.returncode == 0, f"restore has {harness.format_result(restored)}; recover has {harness.format_result(recovered)}"


enter_mount_namespace()
harness.run_case(check_behavior, "restore and recover pass over the increment")
