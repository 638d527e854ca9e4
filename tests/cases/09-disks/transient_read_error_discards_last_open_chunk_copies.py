"""A transient read error makes two nodes discard the only intact copies of the open chunk.

Input: the open chunk of node 3 has an inverted byte. Nodes 1 and 2 restart, and their reads of the open chunk fail with EIO for 10 s, as during
an outage of shared storage. Their files are intact. They then restart without any error.
Expected: node 3 repairs its chunk from a peer, and every node answers the history of a key in it (docs/reference/guarantees.md#storage-faults).
Actual: nodes 1 and 2 overwrite the chunk with filler bytes, and never read the originals in ledger.damaged/ again. No node becomes ready.
The case needs strace. CASE_CONTROL=1 leaves out the read errors."""
import shutil
import time

import harness
from transient_listing_error_discards_last_chunk_copies import kill_tracer, start_node_with_errors

KEY = "rows/01500"


def check_behavior():
    harness.require_setup(shutil.which("strace"), "strace in PATH", None)
    cluster = harness.start_cluster(3, "--insecure")
    cluster.import_rows("rows", 6600, 1000)
    cluster.wait_until_signed()
    time.sleep(6)  # An idle node trims its WAL, so that only the chunk has the record.
    chunk_path = next(cluster.get_data_directory(3).glob("ledger/*.open"))
    harness.invert_byte(chunk_path, chunk_path.read_bytes().index(KEY.encode()))
    cluster.kill_nodes(1, 2)
    tracers = [start_node_with_errors(cluster, node_id, (cluster.get_data_directory(node_id) / "ledger" / chunk_path.name).resolve(), "read,pread64")
               for node_id in (1, 2)]
    time.sleep(10)
    for tracer in tracers:
        kill_tracer(tracer)
    time.sleep(1)
    cluster.start_nodes(1, 2)

    def get_statuses(path):
        return [cluster.send_request(node_id, "GET", path, timeout=2)[0] for node_id in cluster.node_ids]

    is_repaired = harness.wait_until(lambda: get_statuses("/v1/history/" + KEY) == [200] * 3, 25)
    return is_repaired, (f"the history has the statuses {get_statuses('/v1/history/' + KEY)}, /readyz has {get_statuses('/readyz')}, "
                         f"and node 1 answers {str(cluster.send_request(1, 'GET', '/readyz')[1])[:500]}")


if __name__ == "__main__":
    harness.run_case(check_behavior, "every node answers the history within 25 s")
