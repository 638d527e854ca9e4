"""The CSV export of a ledger in which a pinned certificate was released cannot be imported.

Input: one write, a principal with a pinned certificate, and "principal revoke". The output of "audit export --format csv" is imported into another cluster.
Expected: the export "is imported with exactly its keys and values", and "changes of principals are not imported" (docs/reference/import.md).
Actual: the revocation deletes the system key pin/HASH. The export prints that as the operation "delete" of an ordinary key, with the raw
system prefix, which is not UTF-8. The import refuses the whole file.
CASE_CONTROL=1 omits the revocation."""
import os
import subprocess

import harness


def check_behavior() -> tuple[bool, str]:
    source = harness.start_cluster(1)
    source.put_value("container", "held by A")
    record = {"grants": [{"prefix": "gate/", "rights": ["write"]}], "credentials": [{"certificate_sha256": "ab" * 32}]}
    response = source.send_request(1, "PUT", "/v1/principals/gate-7", record)
    harness.require_setup(response[0] == 200, "the certificate is pinned", response)
    if os.environ.get("CASE_CONTROL") != "1":
        source.run_client("principal", "revoke", "gate-7")
    source.wait_until_signed()
    export_path = harness.create_directory("export") / "export.csv"
    with open(export_path, "wb") as export_file:
        arguments = ["audit", "export", source.get_data_directory(1) / "ledger", *source.get_trust_flags(), "--format=csv"]
        exit_status = harness.start_ledgerkv(arguments, stdout=export_file, stderr=subprocess.DEVNULL).wait()
    harness.require_setup(exit_status == 0, "exit status 0 from audit export", exit_status)
    target = harness.start_cluster(1, "--insecure")
    result = target.run_client("import", export_path, check=False)
    keys = [line.split("\t")[0] for line in target.run_client("scan").stdout.splitlines()]
    deletions = [line.split(b",")[7:9] for line in export_path.read_bytes().splitlines() if b",delete," in line]
    return result.returncode == 0 and keys == ["container", "marker"], f"{harness.format_result(result)}; keys {keys}; exported deletions {deletions}"


harness.run_case(check_behavior, "exit status 0, and the keys container and marker")
