"""Zeros over all writes since the WAL was shrunk leave a valid empty log, so a confirmed rejoin loses an acknowledged write.

Input: five idle nodes shrink their WALs. Nodes 2 and 3 stop, and a write commits on nodes 1, 4 and 5. Power fails everywhere. On node 1, the only
WAL segment reads as zeros. Nodes 1 to 3 boot. The operator runs "rejoin --confirm-no-disk-restored", which is true.
Expected: the write survives, or the command refuses because the WAL of node 1 is damaged.
Actual: node 1 counts as intact, and the cluster resumes without the write.
CASE_CONTROL=1 leaves out the zeros."""
import os

from harness import format_result, require_setup, run_case, run_command, start_cluster, wait_until

VALUE = "held by the second owner"


def check_rejoin():
    cluster = start_cluster(5, "--insecure")
    cluster.run_client("member", "transfer-leader", "4")
    cluster.put_value("container", "held by the first owner")
    cluster.import_rows("rows", 6600, 1000)
    cluster.wait_until_signed()

    def list_segments():
        return list(cluster.get_data_directory(1).glob("wal/*.segment"))

    require_setup(wait_until(lambda: len(list_segments()) == 1, 30), "node 1 has shrunk its WAL to one segment", list_segments())
    cluster.kill_nodes(2, 3)
    committed_id = cluster.put_value("container", VALUE)
    cluster.kill_nodes()

    segments = [path for path in list_segments() if VALUE.encode() in path.read_bytes()]
    require_setup(len(segments) == 1, "one WAL segment of node 1 with the write", segments)
    if not os.environ.get("CASE_CONTROL"):
        segments[0].write_bytes(bytes(segments[0].stat().st_size))
    cluster.start_nodes(1, 2, 3, host="b")

    def list_states():
        return [node["state"] for node in cluster.send_request(2, "GET", "/v1/rejoin")[1].get("nodes", [])]

    require_setup(wait_until(lambda: list_states().count("unreachable") == 2, 20), "nodes 1 to 3 are reachable", list_states())
    result = run_command("rejoin", "--confirm-no-disk-restored", *cluster.get_endpoint_flags(2), check=False)
    if result.returncode != 0:
        cluster.start_nodes(4, 5, host="b")
    cluster.require_ready(1, 2, 3)
    value, status = cluster.get_value("container"), cluster.send_request(1, "GET", f"/v1/transactions/{committed_id}")[1].get("status")
    return value == VALUE, f"rejoin has {format_result(result)}; the read gives {value!r}; the acknowledged ID {committed_id} is {status!r}"


run_case(check_rejoin, f"the read gives {VALUE!r}")
