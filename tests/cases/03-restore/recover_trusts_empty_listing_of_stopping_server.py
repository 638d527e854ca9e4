"""`recover --history` exits with status 0 and without the records of its location while the S3 server restarts.

Input: node 3 stops. The other nodes commit a write, are backed up to SeaweedFS, and are lost. SeaweedFS gets SIGTERM. For up to 30 s it then answers
each GET of an object with 500, and each listing with 200 and no object. Meanwhile `recover` runs on node 3, with the backup as --history.
Expected: the command fails, as `restore` does. The location "supplies [...] any later records", and one "that does not answer is never taken for
damage: the command fails" (docs/operations/backup.md).
Actual: the command sends only listings, and accepts a --history without a record of the ledger. It gives no warning, and the write is lost.
The case needs weed in PATH. CASE_CONTROL=1 leaves out the signal."""
import contextlib
import json
import os

import harness


def check_behavior():
    with contextlib.ExitStack() as cleanup:
        server, port = harness.start_seaweedfs(cleanup)
        location = f"s3://backups/ports?endpoint=http://127.0.0.1:{port}&region=us-east-1"
        cluster = harness.start_cluster(3, "--insecure")
        cluster.put_value("container", "held by A")
        cluster.wait_until_signed()
        cluster.stop_nodes(3)
        cluster.put_value("container", "held by B")
        cluster.run_client("backup", location)
        cluster.kill_nodes()
        if os.environ.get("CASE_CONTROL") != "1":
            server.terminate()
            is_stopping = harness.wait_until(lambda: harness.send_http_request(port, "GET", "/backups/ready")[0] != 200, 30, 0.01)
            harness.require_setup(is_stopping, "SeaweedFS stops within 30 s", server.poll())
        result = harness.run_command("recover", cluster.get_data_directory(3), "--history", location, *cluster.get_trust_flags(), "--insecure",
                                     "--output-dir", cluster.directory / "restored", *cluster.member_flags, "--json", check=False)
    if result.returncode != 0:
        return True, harness.format_result(result)
    cluster.start_restored_cluster()
    value = cluster.get_value("container")
    return value == "held by B", f"recover has exit status 0 and the warnings {json.loads(result.stdout)['warnings']}; the key has the value {value!r}"


harness.run_case(check_behavior, "recover keeps the write that the backup has, or fails")
