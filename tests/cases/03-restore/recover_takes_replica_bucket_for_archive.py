"""An outdated bucket of the same name on another S3 server makes `recover` take an empty --archive for a new one.

Input: node 3 stops, and the archive's bucket is copied to a second server. The others commit a write, archive it and are lost.
`recover` of node 3 gets the second server's bucket as --history, and an empty directory as --archive.
Expected: it needs --accept-empty-archive, because no survivor used that location (docs/operations/backup.md#recovering-from-a-lost-majority).
Actual: the comparison omits the endpoint. The command exits with status 0, without the write.
CASE_CONTROL=1 gives the copy another prefix."""
import json
import pathlib
import sys

import harness
from recover_takes_linked_unmounted_archive_for_new import IS_CONTROL, run_recover

sys.path.append(str(pathlib.Path(__file__).resolve().parent.parent / "09-disks"))
from pruned_read_ignores_timeout_s3 import S3Server


def commit_archived_write(cluster):
    version = cluster.wait_until_signed()
    is_archived = harness.wait_until(lambda: cluster.get_status()["archive"]["restorable_version"] > version, 20)
    harness.require_setup(is_archived, f"version {version} is archived", cluster.get_status())
    return version


def check_behavior():
    server, replica_server, prefix = S3Server(), S3Server(), "copy" if IS_CONTROL else "ports"
    cluster = harness.start_cluster(3, "--insecure", "--archive", server.location)
    commit_archived_write(cluster)
    cluster.stop_nodes(3)
    with server.lock:
        replica_server.objects.update({name.replace("ports", prefix, 1): content for name, content in server.objects.items()})
    version = commit_archived_write(cluster)
    cluster.kill_nodes()
    result = run_recover(cluster, "--history", replica_server.location.replace("ports", prefix), "--archive", harness.create_directory("mount"))
    if result.returncode != 0:
        harness.require_setup("holds no object" in result.stderr, "recover fails only at the empty archive", result.stderr)
        return True, "recover fails"
    kept_version = harness.parse_version(json.loads(result.stdout)["parent"]["transaction_id"])
    return kept_version >= version, f"recover has exit status 0 and keeps version {kept_version} of {version}"


harness.run_case(check_behavior, "recover keeps the archived records, or fails")
