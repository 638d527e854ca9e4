"""Input: HAProxy with "retry-on all-retryable-errors" is in front of a node. An addition commits, its token passes to another principal,
and the proxy's connection to the node fails before the response. The proxy repeats the request. The Python client and "ledgerkv add" each do this.
Expected: each counter is 1. docs/operations/proxies.md advises against such retries, but states that with a request ID the write "executes once".
Actual: each counter is 2. The repeated request gets 401 with the outcome not_submitted, so the client sends it again as the new principal.

CASE_CONTROL=1 changes no principal."""
import concurrent.futures
import contextlib
import hashlib
import os
import shutil
import socket
import subprocess
import sys
import threading

from harness import create_directory, require_setup, reserve_port, run_case, run_command, send_http_request, start_cluster, start_process, wait_until

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Transaction, load_credentials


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


def add_with_python(credentials_directory, key):
    try:
        with Client(load_credentials(credentials_directory)) as client:
            return f"the sum {client.commit_transaction(Transaction([Add(key, 1)])).sums[key]}"
    except LedgerError as error:
        return f"{error.code} with the outcome {error.outcome}"


def add_with_command(credentials_directory, key):
    return f"exit status {run_command('add', key, 1, '--credentials', credentials_directory, check=False).returncode}"


def check_counters():
    cluster, results = start_cluster(1), {}
    for name, add_one in (("python", add_with_python), ("command", add_with_command)):
        token = (cluster.add_principal(name, "read,write") / "token").read_text().strip()
        link, directory = InterruptedLink(cluster, name), create_directory("terminal")
        shutil.copy(cluster.directory / name / "token", directory)
        (directory / "endpoints").write_text(f"http://127.0.0.1:{start_haproxy(link.listener.getsockname()[1])}\n")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            call = executor.submit(add_one, directory, name)
            require_setup(wait_until(lambda: cluster.get_value(name), 10, 0.01), f"the first attempt commits {name}", None)
            if os.environ.get("CASE_CONTROL") != "1":
                cluster.run_client("principal", "revoke", name)
                body = {"grants": [{"prefix": "", "rights": ["read", "write"]}], "credentials": [{"token_sha256": hashlib.sha256(token.encode()).hexdigest()}]}
                response = cluster.send_request(1, "PUT", f"/v1/principals/{name}-2", body)
                require_setup(response[0] == 200, "the token passes to a new principal", response)
            link.may_close.set()
            results[name] = (call.result(), cluster.get_value(name))
    return all(value == "1" for _, value in results.values()), "; ".join(f"{key} is {value} after {outcome}" for key, (outcome, value) in results.items())


run_case(check_counters, "every counter is 1")
