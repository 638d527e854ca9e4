"""Input: HAProxy with "retry-on all-retryable-errors" authenticates to the nodes with its own certificate, by common name. Its preferred node, a follower,
is paused, and the certificate is pinned to a new principal. The Python client sends one addition, which the proxy repeats on the leader after its
timeout. The follower then resumes. There are up to 5 rounds.
Expected: each counter is 1.
Actual: a counter is 2. The leader finds no request of the former principal, so the client sends the addition as the new one. The follower then
authenticates the first delivery with its outdated principals, and the leader accepts it because --pin-cert has not changed the former principal's record.

CASE_CONTROL=1 also revokes the former principal."""
import os
import shutil
import signal
import subprocess
import sys
import time

from harness import CLIENT_AUTH, Certificate, create_directory, require_setup, reserve_port, run_case, send_http_request, start_cluster, start_process, wait_until

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Transaction, load_credentials

ROUND_COUNT = 5


def start_haproxy(certificate, upstream_ports):
    """The proxy sends the first delivery to upstream_ports[0], and the repetition to upstream_ports[1]."""
    directory, port = create_directory("haproxy"), reserve_port()
    (directory / "proxy.pem").write_text(certificate.path.read_text() + certificate.key_path.read_text())
    (directory / "haproxy.cfg").write_text(
        f"global\n nbthread 1\n maxconn 100\nlisten requests\n mode http\n bind 127.0.0.1:{port}\n timeout connect 1s\n timeout client 30s\n timeout server 1s\n"
        " retries 2\n retry-on all-retryable-errors\n option redispatch 1\n balance first\n http-reuse always\n http-request del-header Authorization\n"
        + "".join(f" server node{upstream} 127.0.0.1:{upstream} maxconn 50 ssl verify none crt {directory / 'proxy.pem'}\n" for upstream in upstream_ports))
    executable = shutil.which("haproxy", path=os.environ.get("PATH", os.defpath) + ":/usr/sbin")
    require_setup(executable, "haproxy is installed", "not found")
    start_process([executable, "-db", "-f", directory / "haproxy.cfg"], stderr=subprocess.DEVNULL)
    require_setup(wait_until(lambda: send_http_request(port, "GET", "/healthz")[0] == 200, 10), "HAProxy answers", "no response")
    return port


def check_counters():
    authority = Certificate("ca")
    cluster, results = start_cluster(3, *authority.get_ca_flags()), []
    for name in (f"proxy-{index}" for index in range(ROUND_COUNT)):
        certificate, directory, leader_id = Certificate(name, authority, [CLIENT_AUTH]), create_directory("terminal"), cluster.get_status()["leader_id"]
        follower_id = leader_id % 3 + 1
        cluster.run_client("principal", "add", name, "--grant=read,write", f"--common-name={name}")
        (directory / "token").write_text("token-that-the-proxy-removes\n")
        (directory / "endpoints").write_text(f"http://127.0.0.1:{start_haproxy(certificate, [cluster.client_ports[follower_id], cluster.client_ports[leader_id]])}\n")
        with Client(load_credentials(directory), timeout=10, attempt_timeout=10) as client:
            client.commit_transaction(Transaction([Add("other", 1)]))
            cluster.processes[follower_id].send_signal(signal.SIGSTOP)
            try:
                if os.environ.get("CASE_CONTROL") == "1":
                    cluster.run_client("principal", "revoke", name, *cluster.get_endpoint_flags(leader_id))
                cluster.run_client("principal", "add", name + "-pinned", "--grant=read,write", "--pin-cert", certificate.path, *cluster.get_endpoint_flags(leader_id))
                outcome = f"the sum {client.commit_transaction(Transaction([Add(name, 1)])).sums[name]}"
            except LedgerError as error:
                outcome = f"{error.code} with the outcome {error.outcome}"
            finally:
                cluster.processes[follower_id].send_signal(signal.SIGCONT)
        cluster.require_ready(follower_id)
        time.sleep(1)
        value = cluster.get_value(name)
        results.append(f"{value} after {outcome}")
        if value == "2" or value and "not_submitted" in outcome:
            return False, f"the counters are {results}"
    return True, f"the counters are {results}"


run_case(check_counters, "no addition executes twice, or after the outcome not_submitted")
