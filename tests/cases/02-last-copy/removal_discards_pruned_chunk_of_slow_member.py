"""A removal discards the last intact file of a chunk that the other voters have pruned, while its holder's disk is slow.

Input: three nodes with an archive. Nodes 1 and 2 have pruned the first chunk, and node 3 has a larger local_retention. One byte of the archived chunk changes.
Node 3 is a ready follower, and takes 3 s to open ledger.detached during "member remove 3".
Expected: the removal is refused, since a member that does not answer although it is connected "counts as a possible holder" (docs/internals/recovery.md#old-chunks).
Actual: the check of a silent member starts at the first chunk of the other voters. Node 3 is removed, and no member can return the first write.
The case needs strace. CASE_CONTROL=1 omits the delay. CASE_PAUSE=1 pauses node 3 instead.
With CASE_DETACHED=1 the retentions are equal. Node 3 is down while the others prune, and then has the chunk in ledger.detached.
CASE_REPLACE=1 runs "member replace 3" instead of the removal."""
import os
import shutil
import signal
import time

import harness

FIRST_VALUE = b"held by the first owner"
IS_DETACHED = os.environ.get("CASE_DETACHED") == "1"
IS_REPLACEMENT = os.environ.get("CASE_REPLACE") == "1"


def get_pruned_version(cluster, node_id):
    return cluster.get_status(node_id).get("archive", {}).get("pruned_version", 0)


def find_chunks(directory):
    return [path for path in directory.rglob("*.chunk") if FIRST_VALUE in path.read_bytes()]


def delay_member(cluster, node_id):
    if os.environ.get("CASE_PAUSE") == "1":
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
        return
    tracer = harness.start_process(["strace", "-qq", "-f", "-o", os.devnull, "-p", cluster.processes[node_id].pid, "--trace=openat",
                                    f"--trace-path={cluster.get_data_directory(node_id) / 'ledger.detached'}", "--inject=openat:delay_enter=3s"])
    time.sleep(3)
    harness.require_setup(tracer.poll() is None, f"strace attaches to node {node_id}", tracer.poll())
    cluster.require_ready(node_id)


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    archive_directory = harness.create_directory("objects")
    cluster = harness.Cluster(3, "--insecure", "--archive", archive_directory, "--local-retention=128KiB", "--chunk-size=64KiB", "--snapshot-interval=100")
    for node_id in cluster.node_ids:
        path = cluster.get_node_directory(node_id) / "config.toml"
        lines = [line for line in path.read_text().splitlines() if IS_DETACHED or node_id != 3 or "local_retention" not in line]
        path.write_text("\n".join(['wal_retention = "1 MiB"', *lines, ""]))
    cluster.start_all_nodes()
    first_id = cluster.put_value("container", FIRST_VALUE.decode())
    cluster.put_value("container", "held by the second owner")
    cluster.import_rows("first", 90, 1000)
    version = cluster.wait_until_signed()
    cluster.node_ids.remove(3)
    if IS_DETACHED:
        cluster.stop_nodes(3)
        for batch_number in range(4):
            cluster.import_rows(f"large/{batch_number}", 100, 100_000)

    def write_batch():
        cluster.import_rows(f"padding/{time.time_ns()}", 300, 1000)
        return all(get_pruned_version(cluster, node_id) >= version + 1000 for node_id in (1, 2))

    harness.require_setup(harness.wait_until(write_batch, 45, 0.5), "nodes 1 and 2 prune within 45 s", cluster.get_status())
    (object_path,) = find_chunks(archive_directory)
    harness.invert_byte(object_path, object_path.read_bytes().index(FIRST_VALUE))
    if IS_DETACHED:
        time.sleep(8)  # An idle cluster trims its WAL, so that node 3 copies files.
        cluster.start_nodes(3)
        cluster.require_ready(3)
        harness.require_setup(harness.wait_until(lambda: get_pruned_version(cluster, 3) > version and not cluster.get_status(3).get("alarms"), 20),
                              "node 3 continues its ledger after the gap", cluster.get_status(3))
    cluster.run_client("member", "transfer-leader", 1)
    copies = find_chunks(cluster.get_data_directory(3))
    harness.require_setup(copies, "node 3 has the first chunk", copies)
    if IS_REPLACEMENT:
        time.sleep(0 if IS_DETACHED else 8)
        cluster.run_client("member", "replace", 3, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    if os.environ.get("CASE_CONTROL") != "1":
        delay_member(cluster, 3)
    if IS_REPLACEMENT:
        cluster.node_ids.append(4)
        cluster.start_nodes(4)
        result = harness.run_command("member", "list", "--wait=48s", *cluster.get_endpoint_flags(1), check=False)
    else:
        result = harness.run_command("member", "remove", 3, *cluster.get_endpoint_flags(1), check=False)
    member_ids = [member["id"] for member in cluster.send_request(1, "GET", "/v1/members")[1]["members"]]
    statuses = [cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}")[0] for node_id in cluster.node_ids]
    is_retained = 3 in member_ids and (IS_REPLACEMENT or "change_refused" in result.stderr)
    return is_retained or 200 in statuses, (f"node 3 has the chunk in {copies[0].parent.name}, the command has {harness.format_result(result)}, "
                                            f"and the read as of {first_id} has the statuses {statuses}")


harness.run_case(check_behavior, "the removal of node 3 is refused or waits, or another member returns the first write")
