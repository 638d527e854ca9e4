"""Input: ledger.example has the addresses of two sites with deploy/haproxy.cfg. The second address is that of a cut-off site.
"ledgerkv txn" commits through the first. Then node 3 pauses for 1.5 s, node 2 does, and more transactions follow.
Expected: all commit, because the majority returns well within the timeout (CLIENT-1, CLIENT-7).
Actual: one 503 moves the Go client to the address of the cut-off proxy, which closes each connection. The client never returns to the first address.

CASE_CONTROL=1 pauses no node. The case needs root, unshare and haproxy."""
import os
import signal
import subprocess
import time

from harness import require_setup, run_case, start_ledgerkv, wait_until
from name_keeps_leading_to_cut_off_proxy import PROXY_ADDRESSES, enter_namespaces, start_partitioned_sites

TWO_ADDITIONS = '{"writes": [{"key": "counter", "add": 1}]}\n' * 2


def check_stream():
    cluster, endpoint = start_partitioned_sites(PROXY_ADDRESSES[::-1])
    process = start_ledgerkv(["txn", "--credentials", cluster.config_directory / "admin", "--endpoints", endpoint, "--timeout=20s"],
                             stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    print(TWO_ADDITIONS, file=process.stdin, flush=True)
    has_committed = wait_until(lambda: cluster.send_request(2, "GET", "/v1/kv/counter")[1].get("value") == "2", 10)
    require_setup(has_committed, "the first two transactions commit", process.poll())
    for node_id in () if os.environ.get("CASE_CONTROL") == "1" else (3, 2):
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
        print(TWO_ADDITIONS, file=process.stdin, flush=True)
        time.sleep(1.5)
        cluster.processes[node_id].send_signal(signal.SIGCONT)
        cluster.require_ready(2, 3)
    error_text = process.communicate(TWO_ADDITIONS)[1]
    return process.returncode == 0, f"exit status {process.returncode} {error_text}"


enter_namespaces()
run_case(check_stream, "every transaction commits")
