"""A wiped voter ignores the records after a damaged one in a peer's detached open chunk.

Input: five nodes with an archive and accept_loss_through = 10. Nodes 4 and 5 were down while the others pruned. They have the only intact copies
of a write after version 10, in a detached open chunk. In both files, one byte of a record before version 10 is inverted. Node 4 is wiped, and node 5 once node 4 is ready.
Expected: "wiping or replacing the nodes one after another, each once the previous one is ready, loses nothing" (docs/internals/recovery.md#old-chunks).
Actual: the file is listed only up to its damaged record, so the accepted loss hides all of it. No member has the write.
CASE_CONTROL=1 leaves the detached files intact."""
import os
import shutil
import time

import harness

VALUE = b"held by the first owner"
ACCEPTED_LOSS_VERSION = 10


def list_intact_copies(cluster):
    return [f"node {node_id}: {path.parent.name}/{path.name}" for node_id in cluster.node_ids for path in cluster.get_data_directory(node_id).glob("ledger*/*")
            if path.suffix in (".chunk", ".open") and VALUE in path.read_bytes()]


def check_behavior():
    archive_directory = harness.create_directory("objects")
    cluster = harness.Cluster(5, "--insecure", "--archive", archive_directory, "--local-retention=128KiB", "--chunk-size=64KiB", "--snapshot-interval=100")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text().replace("[archive]\n", f"[archive]\naccept_loss_through = {ACCEPTED_LOSS_VERSION}\n"))
    cluster.start_all_nodes()
    cluster.import_rows("first", 20, 1000)
    transaction_id = cluster.put_value("container", VALUE.decode())
    cluster.put_value("container", "held by the second owner")
    version = cluster.wait_until_signed()
    cluster.stop_nodes(4, 5)
    for batch_number in range(8):
        cluster.import_rows(f"rows/{batch_number}", 100, 10_000)

    def has_pruned():
        cluster.import_rows(f"padding/{time.monotonic()}", 100, 1000)
        return all(cluster.get_status(node_id)["archive"]["pruned_version"] >= version + 500 for node_id in cluster.processes)

    harness.require_setup(harness.wait_until(has_pruned, 40, 0.5), f"the other nodes prune version {version + 500}", None)
    path = min(archive_directory.rglob("*.chunk"))
    harness.invert_byte(path, path.read_bytes().index(VALUE))
    time.sleep(8)  # An idle cluster trims its WAL, so that the stopped nodes copy files.
    cluster.start_nodes(4, 5)
    cluster.require_ready(*cluster.node_ids)
    harness.require_setup(harness.wait_until(lambda: not any(cluster.get_status(node_id).get("alarms") for node_id in (4, 5)), 20), "the copies end", None)
    copies = list_intact_copies(cluster)
    harness.require_setup(len(copies) == 2 and all("detached" in copy and copy.endswith(".open") for copy in copies), "two detached open chunks", copies)
    if not os.environ.get("CASE_CONTROL"):
        for node_id in (4, 5):
            path, = cluster.get_data_directory(node_id).glob("ledger.detached/*.open")
            harness.invert_byte(path, path.read_bytes().index(b"first/00002"))
    for node_id in (4, 5):
        cluster.stop_nodes(node_id)
        shutil.rmtree(cluster.get_data_directory(node_id))
        cluster.start_nodes(node_id)
        if not cluster.wait_until_ready(node_id):
            break
    copies = list_intact_copies(cluster)
    status = cluster.send_request(1, "GET", f"/v1/kv/container?as_of={transaction_id}")[0]
    return bool(copies), f"the members have the copies {copies} of {transaction_id}, whose read has status {status}"


harness.run_case(check_behavior, "a member has an intact copy of the write after the damaged record")
