"""A copy of a checkpoint record in a location makes `recover` drop an acknowledged write that the survivors hold.

Input: four voters are backed up. A write commits, and nodes 1 and 2 are lost before nodes 3 and 4 learn of the commit. The backup's last checkpoint
record is appended to its tail again, with the next version, a higher term and a valid checksum. That needs no key. `recover` names the backup with --history.
Expected: the command keeps the write or fails, because a location is not trusted and no flag accepts a loss (docs/operations/backup.md).
Actual: it exits with status 0, and the new ledger has the copied record in place of the write.
CASE_CONTROL=1 leaves the backup unchanged."""
import os
import time

import harness
from recover_drops_acknowledged_write_of_survivor_links import PeerLinks


def encode_uvarint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_uvarint(value >> 7)


def append_last_record(tail_path, term):
    """Appends the last record of tail_path again, with term and the next version. Returns that version."""
    content, frame_end = tail_path.read_bytes(), harness.FIRST_CHUNK_HEADER_BYTES
    while frame_end < len(content):
        body_start = frame_end + harness.FRAME_HEADER_BYTES
        frame_end = body_start + int.from_bytes(content[frame_end:frame_end + 4], "little")
    body = content[body_start:]
    harness.require_setup(max(body[1:3]) < 128, "a term and a version of one byte each", body[1:3])
    body = body[:1] + encode_uvarint(term) + encode_uvarint(body[2] + 1) + body[3:]
    length = len(body).to_bytes(4, "little")
    tail_path.write_bytes(content + length + harness.compute_frame_checksum(length + bytes(4) + body) + body)
    return content[body_start + 2] + 1


def check_behavior():
    cluster = harness.Cluster(4, "--insecure")
    links = PeerLinks(cluster)
    links.start_nodes(*cluster.node_ids)
    cluster.require_ready(*cluster.node_ids)
    harness.require_setup(harness.wait_until(lambda: cluster.run_client("member", "transfer-leader", 1, check=False).returncode == 0, 20), "node 1 leads", None)
    cluster.wait_until_signed()
    backup_directory = cluster.create_backup()
    links.delay_seconds.update({(1, node_id): 0.03 for node_id in (2, 3, 4)})
    time.sleep(1)
    transaction_id = cluster.put_value("container", "held by B")
    links.allow_only()
    cluster.kill_nodes()
    if os.environ.get("CASE_CONTROL") != "1":
        version = append_last_record(next(backup_directory.rglob("tails/*.open")), int(transaction_id.split(".")[0]) + 1)
        harness.require_setup(version == harness.parse_version(transaction_id), f"the copy has the version of {transaction_id}", version)
    result = harness.run_command("recover", *map(cluster.get_data_directory, (3, 4)), "--history", backup_directory, *cluster.get_trust_flags(),
                                 *cluster.member_flags, "--insecure", "--output-dir", cluster.directory / "restored", check=False)
    if result.returncode != 0:
        harness.require_setup("it committed" not in result.stderr, "no survivor knows of the commit", result.stderr)
        return True, harness.format_result(result)
    cluster.start_restored_cluster()
    value = cluster.get_value("container")
    return value == "held by B", f"{transaction_id} was acknowledged, the key has the value {value!r}, and recover printed {result.stdout[:900]!r}"


if __name__ == "__main__":
    harness.run_case(check_behavior, "recover keeps the acknowledged write, or fails")
