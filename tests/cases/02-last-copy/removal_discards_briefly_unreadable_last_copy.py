"""A removal discards the last intact file of a chunk while its holder briefly cannot read it.

Input: three nodes without an archive. A chunk has an inverted byte on nodes 1 and 2. Node 3 is ready, and its reads of that chunk fail with EIO until "member remove 3" has returned.
Expected: the removal is refused (docs/operations/membership.md#refusals), and nodes 1 and 2 copy the chunk once it is readable.
Actual: the check takes a file that node 3 has not verified for one that it lacks. Node 3 is removed, and tells the operator to delete its data.
The case needs strace. CASE_CONTROL=1 ends the read errors before the removal."""
import os
import shutil
import time

import harness
from transient_read_error_makes_replacement_skip_chunks import IS_CONTROL, list_chunk_paths, start_cluster_with_history


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = start_cluster_with_history(3)
    cluster.stop_nodes()
    # No earlier chunk needs the records at the inverted byte, which would cause a refusal for that chunk.
    paths = {node_id: list_chunk_paths(cluster, node_id)[0] for node_id in cluster.node_ids}
    expected_content = paths[3].read_bytes()
    for node_id in (1, 2):
        harness.invert_byte(paths[node_id], 30000)
    cluster.start_nodes(3)
    time.sleep(2)
    tracer = harness.start_process(["strace", "-qq", "-f", "-o", os.devnull, "-p", cluster.processes[3].pid, "--trace=read,pread64",
                                    f"--trace-path={paths[3]}", "--inject=read,pread64:error=EIO"])
    time.sleep(1)
    harness.require_setup(tracer.poll() is None, "strace attaches to node 3", tracer.poll())
    cluster.start_nodes(1, 2)
    cluster.require_ready(1, 2, 3)
    if IS_CONTROL:
        tracer.terminate()
        tracer.wait()
    result = cluster.run_client("member", "remove", 3, check=False)
    tracer.terminate()
    is_repaired = harness.wait_until(lambda: expected_content in (paths[1].read_bytes(), paths[2].read_bytes()), 20)
    return is_repaired, (f"member remove has {harness.format_result(result)}, "
                         f"and node 1 answers a history with {cluster.send_request(1, 'GET', '/v1/history/container/0')[0]}")


harness.run_case(check_behavior, "node 1 or 2 gets the intact chunk")
