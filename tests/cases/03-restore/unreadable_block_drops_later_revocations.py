"""`restore --to` gives a revoked credential back if an earlier block of the revocation's chunk is unreadable.

Input: a backup in a directory on a btrfs image. After the version to restore come 4 MB of rows, and then the revocation of a principal, all in one chunk.
One block of that chunk, about 2 MB before the revocation, returns EIO.
Expected: the token stays revoked. After damage beyond --to, restore "keeps the revocations in all intact records" (docs/operations/backup.md#damaged-sources).
Actual: restore reads nothing after the first unreadable block of an object. It warns of damage, and the new cluster accepts the token.
The case needs root, unshare, a loop device and mkfs.btrfs. CASE_CONTROL=1 inverts the same byte through the file instead."""
import json

import harness
from backup_never_repairs_unreadable_block_disk import BLOCK_BYTES, DiskImage, enter_mount_namespace, import_random_rows


def check_behavior():
    disk = DiskImage()
    cluster = harness.start_cluster(1)
    token_header = harness.read_token_header(cluster.add_principal("stolen", "read"))
    version = cluster.wait_until_signed()
    import_random_rows(cluster, "rows", 15000)
    cluster.run_client("principal", "revoke", "stolen")
    cluster.wait_until_signed()
    cluster.run_client("backup", disk.directory)
    tail_path = max(disk.directory.glob("*/tails/*.open"))
    disk.damage_block(tail_path, tail_path.stat().st_size // 2 // BLOCK_BYTES)
    result = cluster.run_restore(disk.directory, f"--to={version}", "--json")
    cluster.start_restored_cluster()
    status, _ = cluster.send_request(1, "GET", "/v1/kv/marker", headers=token_header)
    return status == 401, f"the revoked token gets status {status}; the warnings are {json.loads(result.stdout)['warnings']}"


enter_mount_namespace()
harness.run_case(check_behavior, "the revoked token gets status 401")
