"""A rebuilt node reads its whole state a second time before it serves, if a needed voter was away for more than 5 s.

Input: three nodes with a state of 40 MB. Node 3 is behind the WALs, and copies and hashes the state of node 2 while node 1 is down.
Node 1 returns after 15 s. CASE_CONTROL=1 leaves node 1 running.
Expected: from then until it is ready, node 3 reads less than half of the state, since it has hashed those files already.
Actual: it reads the whole state again. At 200 GB that takes as long as the first hash."""
import os
import pathlib
import re
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
VALUE_COUNT, VALUE_BYTES = 100, 400_000


def count_read_bytes(process_id: int) -> int:
    return int(re.findall(r"rchar: (\d+)", pathlib.Path(f"/proc/{process_id}/io").read_text())[0])


def check_behavior() -> tuple[bool, str]:
    cluster = harness.Cluster(3, "--insecure", "--snapshot-interval=20")
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text('wal_retention = "1 MiB"\n' + path.read_text())
    cluster.start_all_nodes()
    cluster.wait_until_signed()
    cluster.stop_nodes(3)
    for index in range(VALUE_COUNT):
        is_committed = harness.wait_until(lambda: cluster.send_request(2, "PUT", f"/v1/kv/document/{index}", os.urandom(VALUE_BYTES))[0] == 200, 10)
        harness.require_setup(is_committed, "a write commits on nodes 1 and 2", cluster.read_diagnostics(2)[-400:])
    cluster.import_rows("padding", 40)
    cluster.wait_until_signed()
    time.sleep(3)
    if not IS_CONTROL:
        cluster.stop_nodes(1)
    cluster.start_nodes(3)
    time.sleep(15)
    harness.require_setup("catching up from peers" in cluster.read_log(3), "node 3 copies files", cluster.read_diagnostics(3)[-400:])
    has_copy = harness.wait_until(lambda: cluster.get_status(3).get("leader_id"), 30)
    harness.require_setup(has_copy, "node 3 has ended its copy, and knows a leader", cluster.read_diagnostics(3)[-400:])
    first_bytes = count_read_bytes(cluster.processes[3].pid)
    if not IS_CONTROL:
        cluster.start_nodes(1)
    harness.require_setup(cluster.wait_until_ready(3, timeout=40), "node 3 is ready within 40 s", cluster.read_diagnostics(3)[-400:])
    later_bytes = count_read_bytes(cluster.processes[3].pid) - first_bytes
    return later_bytes < VALUE_COUNT * VALUE_BYTES / 2, f"node 3 reads {first_bytes / 1e6:.0f} MB for its copy, and {later_bytes / 1e6:.0f} MB more until it is ready"


harness.run_case(check_behavior, "node 3 reads less than 20 MB after its copy")
