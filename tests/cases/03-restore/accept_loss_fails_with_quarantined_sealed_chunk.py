"""`recover --accept-loss` fails if the last kept record is in a damaged sealed chunk in ledger.damaged.

Input: three nodes commit 8 MB, and trim their logs. Nodes 1 and 2 are lost. On node 3, one byte is inverted in the middle of the last
sealed chunk, and one in the header of the open chunk. Node 3 starts once, and moves both files to ledger.damaged.
Expected: "--accept-loss keeps the records before" the damage (docs/operations/backup.md#damaged-sources).
Actual: the command fails with "copy the earlier records".
CASE_CONTROL=1 leaves out the start."""
import json
import os
import time

import harness


def check_behavior():
    cluster = harness.Cluster(3, "--insecure", "--chunk-size=256KiB", "--snapshot-interval=100")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    for batch_number in range(8):
        cluster.import_rows(f"rows/{batch_number}", 100, 10_000)
    cluster.import_rows("small", 430, 300)
    cluster.wait_until_signed()
    time.sleep(8)  # An idle cluster trims its WAL.
    cluster.stop_nodes()
    survivor = cluster.get_data_directory(3)
    sealed_path = max(survivor.glob("ledger/*.chunk"))
    harness.invert_byte(sealed_path, sealed_path.stat().st_size // 2)
    harness.invert_byte(next(survivor.glob("ledger/*.open")), harness.FIRST_CHUNK_HEADER_BYTES - 2)
    if os.environ.get("CASE_CONTROL") != "1":
        cluster.start_nodes(3)
        is_moved = harness.wait_until(lambda: list(survivor.glob("ledger.damaged/*.chunk")), 20)
        harness.require_setup(is_moved, "node 3 moves the sealed chunk to ledger.damaged", cluster.read_diagnostics(3))
        time.sleep(1)
        cluster.stop_nodes(3)
    result = harness.run_command("recover", survivor, "--accept-loss", "--json", *cluster.get_trust_flags(), "--insecure",
                                 "--output-dir", cluster.directory / "recovered", *cluster.member_flags, check=False)
    if result.returncode != 0:
        return False, f"recover has exit status {result.returncode} with {result.stderr!r}"
    kept_version = harness.parse_version(json.loads(result.stdout)["parent"]["transaction_id"])
    return kept_version >= int(sealed_path.stem.split("-")[0]) - 1, f"recover keeps version {kept_version}; the damaged chunk is {sealed_path.name}"


harness.run_case(check_behavior, "recover --accept-loss keeps the records before the damage")
