"""`audit compare DIRECTORY --archive` exits with status 0 if no voter has an attestation in the archive.

Input: three nodes with an archive. A copy of the archive omits the attestations. It is compared with the ledger directory of node 1.
Expected: exit status 1, since every voter must have attested every chunk (docs/operations/archive.md#auditing).
Actual: the command takes the archive for a backup, and prints "ok". The replicas of nodes 2 and 3 were not compared.
CASE_CONTROL=1 keeps one attestation, so that the command names the missing ones."""
import os
import time

import harness


def check_behavior() -> tuple[bool, str]:
    archive_directory = harness.create_directory("objects")
    cluster = harness.start_cluster(3, "--insecure", "--archive", archive_directory, "--chunk-size=64KiB")
    cluster.import_rows("rows", 40, 10_000)
    cluster.wait_until_signed()
    harness.require_setup(harness.wait_until(lambda: len(list(archive_directory.rglob("*.node-*"))) >= 6, 20), "six attestations", None)
    time.sleep(2)
    cluster.stop_nodes()
    for path in sorted(archive_directory.rglob("*.node-*"))[os.environ.get("CASE_CONTROL") == "1":]:
        path.unlink()
    result = harness.run_command("audit", "compare", cluster.get_data_directory(1) / "ledger", "--archive", archive_directory, *cluster.get_trust_flags(), check=False)
    return result.returncode == 1 and "not attested" in result.stdout, f"exit status {result.returncode}; {result.stdout.splitlines()[-1:]}"


harness.run_case(check_behavior, "exit status 1, and the voters that have not attested")
