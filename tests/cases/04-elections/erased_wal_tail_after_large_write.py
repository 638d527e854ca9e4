"""A stale end marker hides an erased WAL write, so a confirmed rejoin loses an acknowledged write.

Input: nodes 2 and 3 of five are down. A value of 1 MiB extends the WAL segment, and the next write starts a new segment and commits
on nodes 1, 4 and 5. Power fails everywhere, and the block with that write reads as zeros on node 1. Nodes 1 to 3 boot.
The operator runs "rejoin --confirm-no-disk-restored", which is true.
Expected: the write survives, or the command refuses because the last WAL write of node 1 is damaged.
Actual: the extended segment has kept its end marker, so node 1 counts as intact. The cluster resumes without the write, whose ID becomes invalid.
CASE_CONTROL=1 writes a value of 1 KiB in place of the large one, and erases the same write."""
import os

from harness import format_result, require_setup, run_case, run_command, start_cluster, wait_until

VALUE = "held by the second owner"
BLOCK_BYTES = 4096
IS_CONTROL = bool(os.environ.get("CASE_CONTROL"))


def commit_last_write():
    """Returns a stopped cluster, the ID of VALUE and its WAL segment and block offset on node 1, or None if a checkpoint intervened."""
    cluster = start_cluster(5, "--insecure")
    cluster.run_client("member", "transfer-leader", "4")
    cluster.put_value("container", "held by the first owner")
    cluster.kill_nodes(2, 3)
    cluster.wait_until_signed()
    wal_directory = cluster.get_data_directory(1) / "wal"
    manifest = (wal_directory / "MANIFEST").read_bytes()
    cluster.put_value("scan", os.urandom(512 if IS_CONTROL else 512 << 10).hex())
    if not IS_CONTROL:
        require_setup(wait_until(lambda: (wal_directory / "MANIFEST").read_bytes() != manifest, 10, 0.002), "a spare segment on node 1", "none")
    committed_id = cluster.put_value("container", VALUE)
    cluster.kill_nodes()
    for path in wal_directory.glob("*.segment"):
        content = path.read_bytes().rstrip(b"\0")
        offset = content.find(VALUE.encode()) // BLOCK_BYTES * BLOCK_BYTES
        # Only the end marker follows the last group.
        if offset >= 0 and len(content) <= offset + 2 * BLOCK_BYTES and (offset == 0 or IS_CONTROL):
            return cluster, committed_id, path, offset
    return None


def check_rejoin():
    prepared = wait_until(commit_last_write, 50)
    require_setup(prepared, "the write is the last group of the WAL of node 1", "a checkpoint intervened in each attempt")
    cluster, committed_id, segment_path, offset = prepared
    with open(segment_path, "r+b") as segment:
        os.pwrite(segment.fileno(), bytes(BLOCK_BYTES), offset)
    cluster.start_nodes(1, 2, 3, host="b")

    def list_states():
        return [node["state"] for node in cluster.send_request(2, "GET", "/v1/rejoin")[1].get("nodes", [])]

    require_setup(wait_until(lambda: list_states().count("unreachable") == 2, 20), "nodes 1 to 3 are reachable", list_states())
    result = run_command("rejoin", "--confirm-no-disk-restored", *cluster.get_endpoint_flags(2), check=False)
    if result.returncode != 0:
        cluster.start_nodes(4, 5, host="b")
    cluster.require_ready(2, 3)
    value = cluster.send_request(2, "GET", "/v1/kv/container")[1].get("value")
    status = cluster.send_request(2, "GET", f"/v1/transactions/{committed_id}")[1].get("status")
    require_setup(value, "node 2 answers the read", cluster.read_diagnostics(2)[-400:])
    return value == VALUE, f"rejoin has {format_result(result)}; the read gives {value!r}; the acknowledged ID {committed_id} is {status!r}"


run_case(check_rejoin, f"the read gives {VALUE!r}")
