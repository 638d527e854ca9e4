"""`restore --to` refuses the `restorable_version` of an idle cluster.

Input: a node archives a write and its checkpoint. The archive is restored with --to set to the reported restorable_version.
Expected: the restore succeeds, and keeps the write.
Actual: that version is the checkpoint record, which no checkpoint covers, so the command asks for --include-unsigned.
CASE_CONTROL=1 omits --to."""
import json
import os

from harness import create_directory, parse_version, require_setup, run_case, start_cluster, wait_until


def check_restore():
    location = create_directory("archive")
    cluster = start_cluster(1, "--insecure", "--archive", location)
    version = parse_version(cluster.put_value("container", "held"))
    require_setup(wait_until(lambda: cluster.get_status()["archive"]["restorable_version"] >= version, 20), "the write is archived", cluster.get_status())
    restorable_version = cluster.get_status()["archive"]["restorable_version"]
    cluster.kill_nodes()
    flags = [] if os.environ.get("CASE_CONTROL") == "1" else ["--to", str(restorable_version)]
    result = cluster.run_restore(location, "--insecure", "--dry-run", "--json", *flags, check=False)
    passed = result.returncode == 0 and parse_version(json.loads(result.stdout)["parent"]["transaction_id"]) >= version
    return passed, f"restorable_version is {restorable_version}; restore exits with status {result.returncode}: {result.stderr[-200:]!r}"


run_case(check_restore, "restore --to restorable_version keeps the write")
