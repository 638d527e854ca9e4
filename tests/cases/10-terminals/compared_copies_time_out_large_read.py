"""Input: a terminal has a downlink of 600 kbit/s, shaped with tc in a private network namespace, which needs root.
After some small reads, the Python client reads a value of 300 KB from five TLS nodes. One copy takes 4.2 s, the attempt timeout is 5 s and the timeout 8 s.
Expected: the read succeeds, because the transfer fits the attempt timeout (docs/reference/client.md#failover-and-hedging).
Actual: the copies that the call compares take so much of the link that the leading one times out. With a timeout of 30 s, most retries do too.

With CASE_CONTROL=1 the cluster has one node, so there is no second copy."""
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
    cluster = start_cluster(1 if os.environ.get("CASE_CONTROL") == "1" else 5)
    cluster.put_value("state", "open")
    cluster.put_value("manifest", "v" * 300_000)
    configure_network("tc qdisc add dev lo root handle 1: htb")
    configure_network("tc class add dev lo parent 1: classid 1:1 htb rate 600kbit")
    configure_network("tc qdisc add dev lo parent 1:1 pfifo limit 20")
    for port in cluster.client_ports.values():
        configure_network(f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1")
    with Client(load_credentials(cluster.config_directory / "admin"), timeout=8) as client:
        for _ in range(12):
            client.get_item("state")
        start_time, outcome = time.monotonic(), "the value"
        try:
            client.get_item("manifest")
        except LedgerError as error:
            outcome = error.code
    return outcome == "the value", f"{outcome} after {time.monotonic() - start_time:.1f} s"


run_case(check_read, "the read succeeds")
