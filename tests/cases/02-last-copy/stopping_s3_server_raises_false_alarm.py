"""Nodes and auditors take the outage of an S3 server for damage of the archive.

Input: three nodes archive to SeaweedFS, and have pruned. The server gets SIGTERM. It then ends each listing early with status 200, and fails each GET with 500.
Expected: no node raises an alarm, also for a read of a pruned record, none prunes an unarchived chunk, and `audit export` gives no verdict (docs/operations/archive.md).
Actual: the nodes log "archive is damaged".
The case needs weed in PATH. CASE_CONTROL=1 leaves out the signal."""
import contextlib
import os
import time

import harness


def check_behavior():
    with contextlib.ExitStack() as cleanup:
        server, port = harness.start_seaweedfs(cleanup)
        location = f"s3://backups/ports?endpoint=http://127.0.0.1:{port}&region=us-east-1"
        cluster = harness.Cluster(3, "--insecure", "--chunk-size=64KiB", "--snapshot-interval=10")
        for path in cluster.config_directory.glob("node-*/config.toml"):
            path.write_text(path.read_text() + f'\n[archive]\nlocation = "{location}"\nlocal_retention = "0 B"\n')
        cluster.start_all_nodes()
        transaction_id = cluster.put_value("container", "held by A")
        cluster.import_rows("first", 1000, 500)
        cluster.write_until_pruned(500)
        is_control = os.environ.get("CASE_CONTROL") == "1"
        if not is_control:
            server.terminate()
            is_stopping = harness.wait_until(lambda: harness.send_http_request(port, "GET", "/backups/ready")[0] != 200, 30, 0.01)
            harness.require_setup(is_stopping, "SeaweedFS stops within 30 s", server.poll())
        outage_version = cluster.wait_until_signed()
        read_status, _ = cluster.send_request(1, "GET", f"/v1/transactions/{transaction_id}/receipt")
        cluster.import_rows("second", 1000, 500)
        audit = harness.run_command("audit", "export", "--archive", location, *cluster.get_trust_flags(), check=False)
        time.sleep(3)
        alarms = [line for node_id in cluster.node_ids for line in cluster.read_log(node_id).splitlines() if "archive alarm" in line or "has lost chunks" in line]
        pruned_version = max(cluster.get_status(node_id)["archive"]["pruned_version"] for node_id in cluster.node_ids)
        if is_control:
            is_expected = read_status == 200 and audit.returncode == 0
        else:
            is_expected = read_status == 503 and "the audit is incomplete" in audit.stderr and pruned_version < outage_version
        return is_expected and not alarms, (f"the read has status {read_status}; the audit prints {audit.stderr[-300:]!r}; the nodes have pruned version {pruned_version}"
                                            f" after an outage at version {outage_version}, and log {len(alarms)} alarms: {alarms[:1]}")


harness.run_case(check_behavior, "the nodes and the audit report an outage, and no damage")
