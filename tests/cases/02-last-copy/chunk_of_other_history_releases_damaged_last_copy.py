"""A node deletes its link to a quarantined open chunk because the archive has an attested chunk of another history.

Input: five nodes with an archive and accept_loss_through = 10. An earlier run with the same configuration has archived another first chunk with the same versions.
Nodes 4 and 5 are down while the others prune. They have the only intact copies of a write after version 10, in an open chunk with a damaged header.
The first chunk of the earlier run, with its attestations, replaces the archived one. One is wiped, and the other once the first is ready.
Expected: the link stays "until it has read the intact archived chunk", and wiping the nodes one after another "loses nothing" (docs/internals/recovery.md#old-chunks).
Actual: the pruner compares the object only with its attestation, so it deletes the link. No member has the write.
CASE_CONTROL=1 leaves the headers intact, so that the pruner compares the archived chunk with the detached file."""
import os
import shutil
import time

import harness

VALUE = b"held by the first owner"
ACCEPTED_LOSS_VERSION = 10
FIRST_CHUNK_LAST_VERSION = 1070


def list_intact_copies(cluster):
    return [f"node {node_id}: {path.parent.name}/{path.name}" for node_id in cluster.node_ids for path in cluster.get_data_directory(node_id).glob("**/*")
            if path.is_file() and path.parent.name.startswith(("ledger", "wal")) and VALUE in path.read_bytes()]


def list_first_chunk_objects(directory):
    """Returns the first chunk and its attestations."""
    last_version = min(directory.rglob("*.chunk")).stem.split("-")[1]
    return [path for path in directory.rglob("*") if path.is_file() and last_version in str(path)
            and (path.suffix == ".chunk" or "attestation" in str(path.relative_to(directory)))]


def write_first_records(cluster, value):
    """Returns the ID of the write of value, and the last signed version."""
    cluster.import_rows("first", 20, 1000)
    transaction_id = cluster.put_value("container", value)
    cluster.put_value("container", "held by the second owner")
    cluster.import_rows("after", 300, 10_000)
    cluster.import_rows("small", 600, 10)
    return transaction_id, cluster.wait_until_signed()


def seal_first_chunk(cluster):
    """Ends the chunk at FIRST_CHUNK_LAST_VERSION, with a record that does not fit."""
    cluster.import_rows("fill", 100, 10_000)
    while harness.parse_version(cluster.put_value("counter", "1")) < FIRST_CHUNK_LAST_VERSION:
        pass
    cluster.put_value("large", "v" * 300_000)


def create_other_history(cluster, archive_directory):
    """Runs the cluster until it has archived a chunk, moves the archive to the returned directory, and restores the output of init."""
    unused_directory = shutil.copytree(cluster.config_directory, harness.create_directory("unused") / "cluster")
    cluster.start_all_nodes()
    write_first_records(cluster, VALUE.decode().upper())
    seal_first_chunk(cluster)
    cluster.wait_until_signed()
    harness.require_setup(harness.wait_until(lambda: any(archive_directory.rglob("*.chunk")) and len(list_first_chunk_objects(archive_directory)) > 3, 20), "an attested chunk", None)
    cluster.stop_nodes()
    shutil.rmtree(cluster.config_directory)
    unused_directory.rename(cluster.config_directory)
    for node_id in cluster.node_ids:
        shutil.rmtree(cluster.get_runtime_directory(node_id), ignore_errors=True)
    other_directory = archive_directory.rename(harness.create_directory("other") / "objects")
    archive_directory.mkdir()
    return other_directory


def check_behavior():
    archive_directory = harness.create_directory("objects")
    cluster = harness.Cluster(5, "--insecure", "--archive", archive_directory, "--local-retention=128KiB", "--chunk-size=4MiB", "--snapshot-interval=100")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text().replace("[archive]\n", f"[archive]\naccept_loss_through = {ACCEPTED_LOSS_VERSION}\n"))
    other_directory = create_other_history(cluster, archive_directory)
    cluster.start_all_nodes()
    transaction_id, version = write_first_records(cluster, VALUE.decode())
    time.sleep(12)  # An idle cluster trims its WAL.
    cluster.stop_nodes(4, 5)
    seal_first_chunk(cluster)
    for batch_number in range(16):
        cluster.import_rows(f"rows/{batch_number}", 100, 10_000)

    def has_pruned():
        cluster.import_rows(f"padding/{time.monotonic()}", 100, 1000)
        return all(cluster.get_status(node_id)["archive"]["pruned_version"] >= version + 500 for node_id in cluster.processes)

    harness.require_setup(harness.wait_until(has_pruned, 40, 0.5), f"the other nodes prune version {version + 500}", None)
    names = [min(directory.rglob("*.chunk")).name for directory in (archive_directory, other_directory)]
    harness.require_setup(names[0] == names[1], "first chunks with the same versions", names)
    for path in list_first_chunk_objects(archive_directory):
        path.unlink()
    for path in list_first_chunk_objects(other_directory):
        target = archive_directory / path.relative_to(other_directory)
        target.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, target)
    time.sleep(8)  # An idle cluster trims its WAL, so that the stopped nodes copy files.
    if not os.environ.get("CASE_CONTROL"):
        for node_id in (4, 5):
            path, = cluster.get_data_directory(node_id).glob("ledger/*.open")
            harness.invert_byte(path, harness.FIRST_CHUNK_HEADER_BYTES - 20)
    cluster.start_nodes(4, 5)
    cluster.require_ready(*cluster.node_ids)
    harness.require_setup(harness.wait_until(lambda: not any("still copying" in str(cluster.get_status(node_id).get("alarms")) for node_id in (4, 5)), 20), "the copies end", None)
    time.sleep(3)  # The pruners examine ledger.detached.
    initial_copies = list_intact_copies(cluster)
    harness.require_setup(len(initial_copies) >= 2, "two copies", initial_copies)
    # The pruner races with an alarm that stops it, so one node may have kept its link.
    for node_id in sorted((4, 5), key=lambda node_id: not any(cluster.get_data_directory(node_id).glob("ledger.detached/*"))):
        cluster.stop_nodes(node_id)
        shutil.rmtree(cluster.get_data_directory(node_id))
        cluster.start_nodes(node_id)
        if not cluster.wait_until_ready(node_id):
            break
    copies = list_intact_copies(cluster)
    status = cluster.send_request(1, "GET", f"/v1/kv/container?as_of={transaction_id}")[0]
    return bool(copies), f"the members had {initial_copies}, and have the copies {copies} of {transaction_id}, whose read has status {status}"


harness.run_case(check_behavior, "a member has an intact copy of the write after the damaged header")
