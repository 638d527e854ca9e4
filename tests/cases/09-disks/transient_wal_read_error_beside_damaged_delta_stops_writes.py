"""A transient read error deletes an intact WAL segment, although the store that replaces it has damage that the node has not found yet.

Input: three nodes. Node 3 is down during 6 MB of writes. One byte of a delta of node 1, to which its store links, is inverted. Node 2 fails, and node 3 returns.
Reads of one summarized segment of node 1 fail with EIO until node 1 logs the first error.
Expected: node 3 catches up from the intact WAL of node 1, and a write commits (docs/reference/guarantees.md#fault-model), as before commit a56642b1.
Actual: node 1 deletes the segment, and node 3 cannot copy the damaged delta. No write commits until node 2 returns.
The case needs strace. --control or CASE_CONTROL=1 omits the read error."""
import os
import shutil
import sys
import time

import harness

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(3, "--insecure", "--snapshot-interval=10")
    directory = cluster.get_data_directory(1)
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    values = {f"document/{index}": os.urandom(50_000).hex() for index in range(60)}
    for key, value in values.items():
        is_written = harness.wait_until(lambda: cluster.send_request(1, "PUT", "/v1/kv/" + key, value.encode())[0] == 200, 15)
        harness.require_setup(is_written, "a write commits within 15 s", cluster.get_status())
    cluster.wait_until_signed()
    # The restart empties the cache of entries. The faults follow the scrub of that start.
    cluster.stop_nodes(1)
    cluster.start_nodes(1)
    cluster.require_ready(1)
    time.sleep(8)
    cluster.wait_until_signed()
    summary_paths = sorted(directory.glob("wal/*.summary"))
    harness.require_setup(summary_paths, "a summarized segment", os.listdir(directory / "wal"))
    segment_path = summary_paths[0].with_suffix("")
    delta_path = max(directory.glob("snapshots/*.delta"), key=lambda path: path.stat().st_size)
    harness.invert_byte(delta_path, delta_path.stat().st_size // 2 // 4096 * 4096)  # The first byte of a page is no padding.
    if not IS_CONTROL:
        tracer = harness.start_process(["strace", "-qq", "-f", "-o", os.devnull, "-p", cluster.processes[1].pid, "--trace=pread64,read",
                                        f"--trace-path={segment_path}", "--inject=pread64,read:error=EIO"])
        time.sleep(1)
        harness.require_setup(tracer.poll() is None, "strace attaches to node 1", tracer.poll())
    cluster.kill_nodes(2)
    cluster.start_nodes(3)
    if not IS_CONTROL:
        has_failed = harness.wait_until(lambda: "input/output error" in cluster.read_log(1), 15, 0.02)
        harness.require_setup(has_failed, "a read of node 1 fails", cluster.read_diagnostics(1)[-400:])
        tracer.terminate()

    if not harness.wait_until(lambda: any(cluster.send_request(node_id, "PUT", "/v1/kv/probe?timeout=1s", b"1")[0] == 200 for node_id in (1, 3)), 65, 0.5):
        details = {node_id: cluster.get_status(node_id).get("detail") for node_id in (1, 3)}
        return False, f"no write commits in 65 s; node 1 has the segment: {segment_path.exists()}; status: {details}"
    cluster.start_nodes(2)
    for node_id in cluster.node_ids:
        for key, value in values.items():
            content = harness.wait_until(lambda: (response := cluster.send_request(node_id, "GET", "/v1/kv/" + key))[0] in (200, 404) and response[1], 20)
            harness.require_setup(content, f"node {node_id} answers a read within 20 s", cluster.get_status(node_id).get("detail"))
            if content.get("value") != value:
                return False, f"node {node_id} has a wrong value of {key}"
    return True, "a write commits, and each node has every value"


harness.run_case(check_behavior, "two connected nodes of three, one with every committed entry in its WAL, accept a write")
