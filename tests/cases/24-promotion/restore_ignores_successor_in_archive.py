#!/usr/bin/python3
"""A restore with the kept trust.json silently omits every write and revocation after a planned switch, although the archive has them.

Input: A cluster with an archive has a planned switch to its standby, which continues in the same archive. The new cluster commits a write and a revocation,
and reports both as restorable. All nodes are lost. "restore" gets the archive and the trust.json that was kept since "init".
CASE_CONTROL=1 omits the switch.

Expected: The restored cluster has the write and the revocation. A restore that fails, or that names the successor in its output, passes too.

Actual: restore exits with status 0 and no warning, although the state that it restores has a final fence that names the successor.
The write is missing, and the revoked token works again.
"""
import os

import harness


def check_behavior():
    archive = harness.create_directory("archive")
    cluster = current = harness.start_cluster(1, "--archive", archive)
    credentials = cluster.add_principal("clerk", "read,write")
    standby = harness.Cluster(1)
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_nodes(1)
    harness.require_setup(harness.wait_until(lambda: harness.run_command("standby", "status", standby.config_directory, check=False).returncode == 0, 20),
                          "the standby is ready within 20 s", standby.read_log(1)[-400:])
    if not os.environ.get("CASE_CONTROL"):
        harness.run_command("standby", "promote", standby.config_directory, "--cluster-dir", cluster.config_directory)
        current = standby
    current.run_client("principal", "revoke", "clerk")
    version = harness.parse_version(current.put_value("late", "1"))
    is_archived = harness.wait_until(lambda: current.get_status()["archive"]["restorable_version"] >= version and cluster.get_status()["archive"]["lag_seconds"] == 0, 30)
    harness.require_setup(is_archived, f"version {version} is restorable within 30 s", current.get_status().get("archive"))
    cluster.kill_nodes()
    standby.kill_nodes()
    result = cluster.run_restore(archive, check=False)
    if result.returncode != 0 or current is standby and standby.get_ledger_id() in result.stdout + result.stderr:
        return True, harness.format_result(result)
    cluster.start_restored_cluster()
    value = cluster.get_value("late")
    write_status = cluster.send_request(1, "PUT", "/v1/kv/other", "1", harness.read_token_header(credentials))[0]
    return value == "1" and write_status == 401, (
        f"restore exits with status 0 and {result.stdout.count('Warning')} warnings; the value is {value!r}, and the revoked token's write gets {write_status}")


harness.run_case(check_behavior, "the value '1' and status 401, or a restore that fails or names the successor")
