"""After a long outage, a node with one damaged recent chunk never serves again, although the archive and both peers are intact.

Input: three nodes with one archive and equal settings. Node 3 is killed, and one byte is inverted in the trailer of the
sealed chunk that holds its last flush point. Its peers prune that chunk before it returns.
Expected: node 3 copies the chunk from the archive, or catches up past it, and becomes ready.
Actual: it needs the chunk to open its replica, and the catch-up first asks the peers for it. It stays at "waiting for a peer to repair from".
CASE_CONTROL=1 starts node 3 before its peers prune the chunk."""
import os

import harness

CHUNK_BYTES = 16 << 10


def check_behavior():
    cluster = harness.start_cluster(3, "--insecure", f"--chunk-size={CHUNK_BYTES}", "--snapshot-interval=20",
                                    "--archive", harness.create_directory("archive"), "--local-retention=256KiB")
    cluster.import_rows("before", 300)
    while (version := cluster.wait_until_signed()) % 20 not in range(1, 8):
        cluster.import_rows("before", 3)
    flush_version = version - version % 20
    cluster.put_value("large", "v" * CHUNK_BYTES)
    cluster.wait_until_signed()

    def find_sealed_chunk():
        return next((path for path in sorted((cluster.get_data_directory(3) / "ledger").glob("*-*.chunk")) if int(path.stem.split("-")[1]) >= flush_version), None)

    path = harness.wait_until(find_sealed_chunk, 10)
    harness.require_setup(path, f"a sealed chunk holds version {flush_version}", None)
    cluster.kill_nodes(3)
    harness.invert_byte(path, path.stat().st_size - 10)
    if not os.environ.get("CASE_CONTROL"):
        cluster.write_until_pruned(version)
        harness.require_setup(harness.wait_until(lambda: cluster.get_status(2)["archive"]["pruned_version"] >= version, 20),
                              f"node 2 prunes version {version}", cluster.get_status(2)["archive"])
    cluster.start_nodes(3)
    return cluster.wait_until_ready(3, timeout=25), cluster.get_status(3).get("detail") or "it is ready"


harness.run_case(check_behavior, "node 3 is ready within 25 s")
