"""`recover` does not read the records that a start of the survivor has moved to ledger.damaged.

Input: three nodes commit 8 MB, and trim their logs. Nodes 1 and 2 are lost. One byte of the header of node 3's open chunk is
inverted, and node 3 starts once.
Expected: recover derives the header, and "keeps every acknowledged write that a survivor holds" (docs/operations/backup.md#damaged-sources).
Actual: it fails, and --accept-loss drops all records of that chunk.
CASE_CONTROL=1 leaves out the start."""
import json
import os
import time

import harness


def check_behavior():
    cluster = harness.Cluster(3, "--insecure", "--snapshot-interval=100")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    for batch_number in range(8):
        cluster.import_rows(f"rows/{batch_number}", 100, 10_000)
    version = cluster.wait_until_signed()
    time.sleep(8)  # An idle cluster trims its WAL.
    cluster.stop_nodes()
    survivor = cluster.get_data_directory(3)
    harness.invert_byte(next(survivor.glob("ledger/*.open")), harness.FIRST_CHUNK_HEADER_BYTES - 2)
    if os.environ.get("CASE_CONTROL") != "1":
        cluster.start_nodes(3)
        is_moved = harness.wait_until(lambda: list(survivor.glob("ledger.damaged/*")), 20)
        harness.require_setup(is_moved, "node 3 moves the chunk to ledger.damaged", cluster.read_diagnostics(3))
        time.sleep(1)
        cluster.stop_nodes(3)
    result = harness.run_command("recover", survivor, "--dry-run", "--json", *cluster.get_trust_flags(), "--output-dir", cluster.directory / "recovered", check=False)
    if result.returncode != 0:
        return False, f"recover has exit status {result.returncode} with {result.stderr!r}"
    kept_version = harness.parse_version(json.loads(result.stdout)["parent"]["transaction_id"])
    return kept_version >= version, f"recover keeps version {kept_version} of {version}"


harness.run_case(check_behavior, "recover keeps every write without a flag")
