"""One failed request makes `restore` drop the earlier records without consent.

Input: a full backup in an S3 bucket has lost the chunk before that of its snapshot. During `restore`, the server answers one GET of the run record with status 500.
Expected: as without that answer, the command fails and asks for --accept-missing-history (docs/operations/backup.md#damaged-sources).
Actual: the request is not repeated, and the run counts as one without a first version. The command takes the gap for that of --skip-history, and
exits with status 0 and a warning. The first write, whose chunk is intact, gets 410.
CASE_CONTROL=1 leaves out the failed request."""
import json
import os

import harness
from missing_bucket_reads_as_missing_object_s3 import S3Server


def check_behavior():
    server = S3Server()
    cluster = harness.start_cluster(1, "--chunk-size=16KiB", "--snapshot-interval=100")
    first_id = cluster.put_value("container", "first")
    cluster.put_value("container", "second")
    cluster.import_rows("padding", 1000)
    # The flushes follow the import, and a backup takes the newest snapshot that has been flushed.
    manifest_path = cluster.get_data_directory(1) / "snapshots" / f"{1000:020d}.manifest"
    harness.require_setup(harness.wait_until(manifest_path.exists, 20), "the snapshot of version 1000", "none")
    snapshot_version = json.loads(cluster.run_client("backup", server.location, "--json").stdout)["snapshot_version"]
    earlier_names = [name for name in server.list_names(".chunk") if int(name.removesuffix(".chunk")[-20:]) < snapshot_version]
    harness.require_setup(len(earlier_names) > 3, "more than 3 chunks before the snapshot", earlier_names)
    del server.objects[max(earlier_names, key=os.path.basename)]
    statuses = [] if os.environ.get("CASE_CONTROL") == "1" else [500]
    server.before_request = lambda method, key: method == "GET" and "/runs/" in key and statuses and statuses.pop()
    result = cluster.run_restore(server.location, check=False)
    if result.returncode != 0:
        return "--accept-missing-history" in result.stderr or "status 500" in result.stderr, harness.format_result(result)
    cluster.start_restored_cluster()
    status = cluster.send_request(1, "GET", f"/v1/kv/container?as_of={first_id}")[0]
    return False, f"the read as of {first_id} gets status {status}; restore has {harness.format_result(result)}"


harness.run_case(check_behavior, "restore fails without consent to the loss of the earlier records")
