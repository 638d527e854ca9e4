"""After its read of the archive is cancelled, a rebuilt node copies the pruned chunks to its own disk, far beyond local_retention.

Input: five nodes with a local retention of 128 KiB have pruned 80 MB. transfer_per_second is 1 MiB, which stands for 40 GB at the default rate.
Node 5 dies, and node 1 is wiped. "member remove 5 --disk-lost" follows after 40 s, during node 1's read of the archive.
Expected: that command "gives up its chunks and ends the wait" (docs/internals/recovery.md#old-chunks), so node 1 omits the chunks that no peer has.
Actual: node 1 postpones its next survey by four times the duration of the read, and meanwhile copies those chunks from the archive through its peers.
--control or CASE_CONTROL=1 removes node 5 after 10 s, before the read has started. CASE_FAULT=return starts node 5 instead of removing it."""
import contextlib
import os
import sys
import time

import harness
from disk_lost_removal_refused_while_two_voters_copy import start_pruned_cluster, wipe_node

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
MAX_LEDGER_BYTES = 30_000_000


def measure_ledger_bytes(cluster, node_id):
    size_bytes = 0
    for path in (cluster.get_data_directory(node_id) / "ledger").glob("*"):
        with contextlib.suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes


def check_behavior():
    cluster, _ = start_pruned_cluster(80, "1MiB")
    cluster.stop_nodes()
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text(path.read_text().replace("[archive]\n", '[archive]\ntransfer_per_second = "1 MiB"\n'))
    cluster.start_all_nodes()
    time.sleep(5)
    cluster.kill_nodes(5)
    wipe_node(cluster, 1)
    time.sleep(10 if IS_CONTROL else 40)
    sizes = [measure_ledger_bytes(cluster, 1)]
    harness.require_setup(sizes[0] < MAX_LEDGER_BYTES, "node 1 has only recent chunks", sizes[0])
    if os.environ.get("CASE_FAULT") == "return":
        cluster.start_nodes(5)
    else:
        cluster.run_client("member", "remove", 5, "--disk-lost")
    harness.wait_until(lambda: sizes.append(measure_ledger_bytes(cluster, 1)), 15)
    return max(sizes) < MAX_LEDGER_BYTES, (f"ledger/ of node 1 had {sizes[0]} bytes before, at most {max(sizes)}, and {sizes[-1]} at the end; "
                                           f"node 2 has {measure_ledger_bytes(cluster, 2)}; node 1 has the alarms {cluster.get_status(1).get('alarms')}")


harness.run_case(check_behavior, f"ledger/ of node 1 stays below {MAX_LEDGER_BYTES} bytes")
