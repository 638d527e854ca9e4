"""recover exits with status 0 although its --history lacks records that the location's run record states.

Input: node 3 stops. The other two commit a write and a revocation, are backed up, and are lost. The backup's tail object is missing.
recover gets the directory of node 3, and the backup as --history.
Expected: exit status 1 without --accept-loss, as restore fails: neither command keeps fewer records than the source shows (docs/operations/backup.md#damaged-sources).
Actual: exit status 0 without a warning about the location. The write is lost, and the revoked token is valid again.
CASE_CONTROL=1 leaves the tail object in the backup."""
import json
import os

import harness


def check_behavior():
    cluster = harness.start_cluster(3)
    credentials = cluster.add_principal("clerk", "read")
    cluster.put_value("container", "held by A")
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    cluster.run_client("put", "container", "held by B")
    cluster.run_client("principal", "revoke", "clerk")
    location = cluster.create_backup()
    cluster.kill_nodes()
    if os.environ.get("CASE_CONTROL") != "1":
        for path in location.glob("*/tails/0*.open"):
            path.unlink()
        result = cluster.run_restore(location, "--dry-run", check=False)
        harness.require_setup(result.returncode == 1, "restore refuses the location", harness.format_result(result))

    result = harness.run_command("recover", cluster.get_data_directory(3), "--history", location, *cluster.get_trust_flags(),
                                 "--output-dir", cluster.directory / "restored", *cluster.member_flags, "--json", check=False)
    if result.returncode != 0:
        return "--accept-loss" in result.stdout + result.stderr, f"recover has {harness.format_result(result)}"
    cluster.start_restored_cluster()
    value = cluster.get_value("container")
    status, _ = cluster.send_request(1, "GET", "/v1/kv/container", headers=harness.read_token_header(credentials))
    return value == "held by B" and status == 401, (
        f"recover has exit status 0 and the warnings {json.loads(result.stdout)['warnings']}; the value is {value!r}; the revoked token gets status {status}")


harness.run_case(check_behavior, "recover keeps the records of the completed backup, or requires --accept-loss")
