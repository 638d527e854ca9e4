"""Wipes discard the intact records of an open chunk with a damaged header, which the nodes have moved to ledger.damaged.

Input: five nodes with an archive and accept_loss_through = 10. Nodes 4 and 5 are down while the others prune. They have the only intact copies of a write
after version 10, in their open chunk and no longer in their WAL. One byte of that file's header is inverted before they start. Node 4 is wiped, and node 5 once node 4 is ready.
Expected: "wiping or replacing the nodes one after another, each once the previous one is ready, loses nothing" (docs/internals/recovery.md#old-chunks).
Actual: the start moves the file to ledger.damaged instead of ledger.detached, so no node lists it. No member has the write.
CASE_CONTROL=1 leaves the files intact."""
import os
import shutil
import time

import harness

VALUE = b"held by the first owner"
ACCEPTED_LOSS_VERSION = 10


def list_intact_copies(cluster):
    return [f"node {node_id}: {path.parent.name}/{path.name}" for node_id in cluster.node_ids for path in cluster.get_data_directory(node_id).glob("**/*")
            if path.is_file() and path.parent.name.startswith(("ledger", "wal")) and VALUE in path.read_bytes()]


def check_behavior():
    archive_directory = harness.create_directory("objects")
    cluster = harness.Cluster(5, "--insecure", "--archive", archive_directory, "--local-retention=128KiB", "--chunk-size=4MiB", "--snapshot-interval=100")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text().replace("[archive]\n", f"[archive]\naccept_loss_through = {ACCEPTED_LOSS_VERSION}\n"))
    cluster.start_all_nodes()
    cluster.import_rows("first", 20, 1000)
    transaction_id = cluster.put_value("container", VALUE.decode())
    cluster.put_value("container", "held by the second owner")
    cluster.import_rows("after", 300, 10_000)
    cluster.import_rows("small", 600, 10)
    version = cluster.wait_until_signed()
    time.sleep(12)  # An idle cluster trims its WAL.
    cluster.stop_nodes(4, 5)
    for batch_number in range(16):
        cluster.import_rows(f"rows/{batch_number}", 100, 10_000)

    def has_pruned():
        cluster.import_rows(f"padding/{time.monotonic()}", 100, 1000)
        return all(cluster.get_status(node_id)["archive"]["pruned_version"] >= version + 500 for node_id in cluster.processes)

    harness.require_setup(harness.wait_until(has_pruned, 40, 0.5), f"the other nodes prune version {version + 500}", None)
    path = min(archive_directory.rglob("*.chunk"))
    harness.invert_byte(path, path.read_bytes().index(VALUE))
    time.sleep(8)  # An idle cluster trims its WAL, so that the stopped nodes copy files.
    if not os.environ.get("CASE_CONTROL"):
        for node_id in (4, 5):
            path, = cluster.get_data_directory(node_id).glob("ledger/*.open")
            harness.invert_byte(path, harness.FIRST_CHUNK_HEADER_BYTES - 20)
    cluster.start_nodes(4, 5)
    cluster.require_ready(*cluster.node_ids)
    harness.require_setup(harness.wait_until(lambda: not any(cluster.get_status(node_id).get("alarms") for node_id in (4, 5)), 20), "the copies end", None)
    copies = list_intact_copies(cluster)
    harness.require_setup(len(copies) >= 2, "two copies", copies)
    for node_id in (4, 5):
        cluster.stop_nodes(node_id)
        shutil.rmtree(cluster.get_data_directory(node_id))
        cluster.start_nodes(node_id)
        if not cluster.wait_until_ready(node_id):
            break
    copies = list_intact_copies(cluster)
    status = cluster.send_request(1, "GET", f"/v1/kv/container?as_of={transaction_id}")[0]
    return bool(copies), f"the members have the copies {copies} of {transaction_id}, whose read has status {status}"


harness.run_case(check_behavior, "a member has an intact copy of the write after the damaged header")
