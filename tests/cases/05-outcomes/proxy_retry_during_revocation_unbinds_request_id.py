"""Input: HAProxy with "retry-on all-retryable-errors" is in front of a node. An addition of the Python client commits, its principal is revoked, and the
proxy's connection to the node fails before the response. The proxy repeats the request. The token is then readmitted under another name, the client
commits another write, and the program sends the addition again with the same request ID.
Expected: the counter is 1 (docs/operations/security.md: "A request ID keeps its principal").
Actual: it is 2. The repetition gets 401 with the outcome not_submitted, so the client does not bind the request ID to the former principal.

CASE_CONTROL=1 closes the connection after the readmission."""
import concurrent.futures
import contextlib
import hashlib
import os
import shutil
import socket
import subprocess
import sys
import threading

from harness import create_directory, require_setup, reserve_port, run_case, send_http_request, start_cluster, start_process, wait_until

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, RequestId, Transaction, load_credentials


class InterruptedLink:
    """A TCP proxy that withholds the first response after the commit of key, and closes that connection when may_close is set."""

    def __init__(self, cluster, key):
        self.cluster, self.key, self.may_close = cluster, key, threading.Event()
        self.listener = socket.create_server(("127.0.0.1", reserve_port()))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            inbound = self.listener.accept()[0]
            outbound = socket.create_connection(("127.0.0.1", self.cluster.client_ports[1]))
            for arguments in ((inbound, outbound, False), (outbound, inbound, True)):
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, target, is_response):
        with contextlib.suppress(OSError):
            while content := source.recv(65536):
                if is_response and not self.may_close.is_set() and self.cluster.get_value(self.key):
                    self.may_close.wait()
                    break
                target.sendall(content)
            target.shutdown(socket.SHUT_RDWR)


def start_haproxy(upstream_port):
    path, port = create_directory("haproxy") / "haproxy.cfg", reserve_port()
    path.write_text(f"global\n nbthread 1\n maxconn 100\nlisten requests\n mode http\n bind 127.0.0.1:{port}\n timeout connect 2s\n timeout client 30s\n timeout server 30s\n"
                    f" retries 2\n retry-on all-retryable-errors\n server node1 127.0.0.1:{upstream_port} ssl verify none\n")
    executable = shutil.which("haproxy", path=os.environ.get("PATH", os.defpath) + ":/usr/sbin")
    require_setup(executable, "haproxy is installed", "not found")
    start_process([executable, "-db", "-f", path], stderr=subprocess.DEVNULL)
    require_setup(wait_until(lambda: send_http_request(port, "GET", "/healthz")[0] == 200, 10), "HAProxy answers", "no response")
    return port


def add_one(client):
    try:
        return f"the sum {client.commit_transaction(Transaction([Add('counter', 1)]), request_id=RequestId('gate', 1)).sums['counter']}"
    except LedgerError as error:
        return f"{error.code} with the outcome {error.outcome}"


def check_counter():
    cluster = start_cluster(1)
    token = (cluster.add_principal("gate", "read,write") / "token").read_text().strip()
    link, directory = InterruptedLink(cluster, "counter"), create_directory("terminal")
    shutil.copy(cluster.directory / "gate/token", directory)
    (directory / "endpoints").write_text(f"http://127.0.0.1:{start_haproxy(link.listener.getsockname()[1])}\n")
    with Client(load_credentials(directory)) as client, concurrent.futures.ThreadPoolExecutor() as executor:
        call = executor.submit(add_one, client)
        require_setup(wait_until(lambda: cluster.get_value("counter"), 10, 0.01), "the first attempt commits", None)
        cluster.run_client("principal", "revoke", "gate")
        if os.environ.get("CASE_CONTROL") != "1":
            link.may_close.set()
            call.result()
        body = {"grants": [{"prefix": "", "rights": ["read", "write"]}], "credentials": [{"token_sha256": hashlib.sha256(token.encode()).hexdigest()}]}
        response = cluster.send_request(1, "PUT", "/v1/principals/gate-2", body)
        require_setup(response[0] == 200, "the token passes to a new principal", response)
        link.may_close.set()
        first_result = call.result()
        with contextlib.suppress(LedgerError):
            client.put_value("other", b"")
        second_result = add_one(client)
    value = cluster.get_value("counter")
    return value == "1", f"the counter is {value} after {first_result}, and then {second_result}"


run_case(check_counter, "the counter is 1")
