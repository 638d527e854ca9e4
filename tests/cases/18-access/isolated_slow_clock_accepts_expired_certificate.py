"""A node that knows no majority's time accepts an expired client certificate if its own clock is slow.

Input: three nodes, and a principal with a pinned certificate. All nodes stop, and the certificate expires. Only node 1 returns, with a clock that is
20 minutes slow. CASE_CONTROL=1 leaves that clock correct. The case needs Linux on x86-64.
Expected: /v1/status refuses the certificate, as a node with a slow clock does beside a majority.
Actual: status 200."""
import os
import sys
import time

from harness import CLIENT_AUTH, Certificate, create_tls_context, require_setup, run_case, send_http_request, start_cluster, wait_until

sys.path.insert(0, "tests/cases/01-store")
from slow_clock_backdates_records_clock import set_clock_offset


def check_behavior() -> tuple[bool, str]:
    cluster = start_cluster(3)
    certificate = Certificate("gate", Certificate("clients"), [CLIENT_AUTH], lifetime_seconds=8)
    cluster.run_client("principal", "add", "gate", "--grant", "read", "--pin-cert", certificate.path)
    context = create_tls_context(cluster.config_directory / "admin/ca.crt", certificate.path, certificate.key_path)

    def get_response_status() -> int:
        return send_http_request(cluster.client_ports[1], "GET", "/v1/status", tls_context=context)[0]

    require_setup(wait_until(lambda: get_response_status() == 200, 3), "status 200 before the expiry", get_response_status())
    time.sleep(max(certificate.expiry_time + 2 - time.time(), 0))
    cluster.stop_nodes()
    cluster.start_nodes(1)
    set_clock_offset(cluster.processes[1].pid, 0 if os.environ.get("CASE_CONTROL") == "1" else -1200)
    require_setup(wait_until(lambda: cluster.send_request(1, "GET", "/v1/status")[0] == 200, 10), "node 1 answers the admin", cluster.read_diagnostics(1)[-400:])
    is_accepted = wait_until(lambda: get_response_status() == 200, 3)
    return not is_accepted, f"the expired certificate gets status {get_response_status()}"


run_case(check_behavior, "the expired certificate is refused")
