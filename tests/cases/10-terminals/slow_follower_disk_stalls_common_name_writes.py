"""Input: each sync of one follower of three takes 20 s. A certificate that only its common name authenticates sends three writes to that follower.
Expected: each commits within its timeout of 3 s. If a follower's disk is slow, its writes are not affected (docs/internals/failure-detection.md).
Actual: they get 503, while the admin's token commits through the same node. The check for a pin waits until the node has applied the log.

With CASE_CONTROL=1 the certificate is pinned instead. The case needs strace."""
import os
import time

from harness import CLIENT_AUTH, Certificate, Cluster, create_tls_context, require_setup, run_case, send_http_request, start_process


def check_writes():
    authority = Certificate("ca")
    cluster, certificate = Cluster(3, *authority.get_ca_flags()), Certificate("gates", authority, [CLIENT_AUTH])
    cluster.start_all_nodes()
    credential_flags = ["--pin-cert", certificate.path] if os.environ.get("CASE_CONTROL") == "1" else ["--common-name=gates"]
    cluster.run_client("principal", "add", "gates", "--grant=read,write", *credential_flags)
    cluster.wait_until_signed()
    follower_id = cluster.get_status()["leader_id"] % 3 + 1
    tracer = start_process(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=20000000",
                            "-p", cluster.processes[follower_id].pid])
    time.sleep(1)
    require_setup(tracer.poll() is None, "strace attaches to the follower", tracer.returncode)
    path, body = "/v1/transactions?timeout=3s", {"writes": [{"key": "key", "value": "1"}]}
    for _ in range(3):
        response = cluster.send_request(follower_id, "POST", path, body)
        require_setup(response[0] == 200, "a write with a token commits through the follower", response)
    context = create_tls_context(authority.path, certificate.path, certificate.key_path)
    responses = [send_http_request(cluster.client_ports[follower_id], "POST", path, body, tls_context=context) for _ in range(3)]
    return all(status == 200 for status, _ in responses), f"the statuses {[status for status, _ in responses]}, the last with {responses[-1][1]}"


run_case(check_writes, "status 200 for each write")
