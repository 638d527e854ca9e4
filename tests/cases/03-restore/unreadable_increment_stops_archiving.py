"""One unreadable block at the end of an archive stops the archiving for good.

Input: an archive in a directory on a btrfs image. While the node is stopped, one block of its last large increment starts to return EIO.
Expected: the node "replaces a damaged increment" (docs/operations/archive.md), so the archive restores the later writes.
Actual: each check of the location fails, and nothing more is archived.
The case needs root, unshare, a loop device and mkfs.btrfs. CASE_CONTROL=1 inverts the same byte through the file instead."""
import json

import harness
from backup_never_repairs_unreadable_block_disk import DiskImage, enter_mount_namespace, import_random_rows


def check_behavior():
    disk = DiskImage()
    cluster = harness.start_cluster(1, "--archive", disk.directory)
    import_random_rows(cluster, "rows", 100)
    version = cluster.wait_until_signed()

    def list_increments():
        return sorted(disk.directory.glob("*/increments/*.increment"))

    harness.require_setup(harness.wait_until(lambda: any(int(path.name[:20]) > version for path in list_increments()), 30), "an increment", list_increments())
    cluster.kill_nodes()
    disk.damage_block([path for path in list_increments() if path.stat().st_size > 8192][-1], 1)
    cluster.start_all_nodes()
    version = cluster.wait_until_signed()

    def is_restorable():
        result = cluster.run_restore(disk.directory, "--dry-run", "--json", check=False)
        return result.returncode == 0 and harness.parse_version(json.loads(result.stdout)["parent"]["transaction_id"]) >= version

    return harness.wait_until(is_restorable, 40, 1), f"the archive status is {cluster.get_status()['archive']}"


enter_mount_namespace()
harness.run_case(check_behavior, "the archive restores a later write within 40 s")
