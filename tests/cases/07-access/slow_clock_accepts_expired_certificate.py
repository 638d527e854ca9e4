"""Input: three nodes, of which one follower's clock is 20 minutes slow, and a pinned certificate that expires.
Expected: no node accepts a write with it after the expiry.
Actual: the follower commits it.
CASE_CONTROL=1 leaves all clocks correct. The case needs Linux on x86-64."""
import os
import sys
import time

from harness import CLIENT_AUTH, Certificate, create_tls_context, require_setup, run_case, send_http_request, start_cluster

sys.path.insert(0, "tests/cases/01-store")
from slow_clock_backdates_records_clock import set_clock_offset


def check_behavior():
    cluster = start_cluster(3)
    follower_id = next(node_id for node_id in cluster.node_ids if node_id != cluster.get_status()["leader_id"])
    set_clock_offset(cluster.processes[follower_id].pid, 0 if os.environ.get("CASE_CONTROL") else -1200)
    certificate = Certificate("gate", Certificate("clients"), [CLIENT_AUTH], lifetime_seconds=10)
    cluster.run_client("principal", "add", "gate", "--grant", "write", "--pin-cert", certificate.path)
    context = create_tls_context(cluster.config_directory / "admin/ca.crt", certificate.path, certificate.key_path)

    def send_writes():
        return [send_http_request(cluster.client_ports[node_id], "PUT", "/v1/kv/gate", "open", tls_context=context)[0] for node_id in cluster.node_ids]

    statuses = send_writes()
    require_setup(statuses == [200] * 3, "status 200 before the expiry", statuses)
    time.sleep(max(certificate.expiry_time + 3 - time.time(), 0))
    statuses = send_writes()
    return 200 not in statuses, f"the nodes answer {statuses}"


run_case(check_behavior, "every node refuses the expired certificate")
