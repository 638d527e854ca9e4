"""Input: a terminal has a downlink of 40 kbit/s with a queue of five packets, shaped with tc in a private network namespace, which needs root.
After some small reads, the Python client reads a value of 80 KB from five TLS nodes. One copy takes about 17 s, and the timeout is 30 s.
Expected: the read succeeds, because its response keeps arriving (docs/reference/client.md#failover-and-hedging).
Actual: in most runs, one TLS record takes longer than the attempt timeout, so the arriving copy is canceled, and the call times out.

With CASE_CONTROL=1 the client does not hedge, and its attempt timeout is 30 s."""
import ctypes
import os
import subprocess
import sys
import time

from harness import require_setup, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, load_credentials

CLONE_NEWNET = 0x40000000


def configure_network(command):
    subprocess.run(command.split(), check=True, capture_output=True)


def check_read():
    require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "a private network namespace", "unshare failed")
    configure_network("ip link set lo up mtu 1500 gso_max_size 1500 gso_max_segs 1")
    cluster = start_cluster(5)
    cluster.put_value("state", "open")
    cluster.put_value("manifest", "v" * 80_000)
    configure_network("tc qdisc add dev lo root handle 1: htb")
    configure_network("tc class add dev lo parent 1: classid 1:1 htb rate 40kbit")
    configure_network("tc qdisc add dev lo parent 1:1 pfifo limit 5")
    for port in cluster.client_ports.values():
        configure_network(f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1")
    options = {"min_hedge_delay": None, "attempt_timeout": 30} if os.environ.get("CASE_CONTROL") == "1" else {}
    with Client(load_credentials(cluster.config_directory / "admin"), timeout=30, **options) as client:
        for _ in range(12):
            client.get_item("state")
        start_time, outcome = time.monotonic(), "the value"
        try:
            client.get_item("manifest")
        except LedgerError as error:
            outcome = error.code
    return outcome == "the value", f"{outcome} after {time.monotonic() - start_time:.1f} s"


run_case(check_read, "the read succeeds")
