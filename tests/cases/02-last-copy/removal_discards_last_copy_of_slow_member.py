"""A removal discards the last intact file of a chunk while its holder's disk is slow.

Input: three nodes without an archive. A chunk has an inverted byte on nodes 1 and 2. Node 3 is a ready follower, and takes 3 s to open that chunk or ledger.detached during "member remove 3".
Expected: the removal is refused (docs/operations/membership.md#refusals), or nodes 1 and 2 have copied the chunk.
Actual: the check takes a member that misses its 2 s survey for a lost disk. Node 3 is removed, and the operator is told to delete its data.
The case needs strace. CASE_CONTROL=1 ends the delay before the removal."""
import os
import shutil
import time

import harness
from transient_read_error_makes_replacement_skip_chunks import IS_CONTROL, list_chunk_paths, start_cluster_with_history


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = start_cluster_with_history(3)
    cluster.stop_nodes()
    cluster.start_nodes(1, 2)
    cluster.require_ready(1, 2)
    cluster.start_nodes(3)
    cluster.require_ready(3)
    paths = {node_id: list_chunk_paths(cluster, node_id)[0] for node_id in cluster.node_ids}
    expected_content = paths[3].read_bytes()
    tracer = harness.start_process(["strace", "-qq", "-f", "-o", os.devnull, "-p", cluster.processes[3].pid, "--trace=openat", f"--trace-path={paths[3]}",
                                    f"--trace-path={cluster.get_data_directory(3) / 'ledger.detached'}", "--inject=openat:delay_enter=3s"])
    time.sleep(3)
    harness.require_setup(tracer.poll() is None, "strace attaches to node 3", tracer.poll())
    if IS_CONTROL:
        tracer.terminate()
        tracer.wait()
    cluster.require_ready(3)
    for node_id in (1, 2):
        harness.invert_byte(paths[node_id], 30000)
    result = harness.run_command("member", "remove", 3, *cluster.get_endpoint_flags(1), check=False)
    tracer.terminate()
    is_repaired = harness.wait_until(lambda: expected_content in (paths[1].read_bytes(), paths[2].read_bytes()), 15)
    return is_repaired, (f"member remove has {harness.format_result(result)}, "
                         f"and node 1 answers a history with {cluster.send_request(1, 'GET', '/v1/history/container/0')[0]}")


harness.run_case(check_behavior, "node 1 or 2 gets the intact chunk")
