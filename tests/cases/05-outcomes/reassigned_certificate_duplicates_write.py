"""Input: a Python client whose certificate has the common name of principal "gates" adds 1 to a counter. The addition commits, and the
terminal's link fails before the response arrives. While the call retries, the admin gives the terminal its own principal with
"principal add gate-17 --pin-cert". A second client does the same while its principal is revoked and its common name gets a new one.
Expected: each counter is 1, because a call never duplicates a write (CLIENT-1). "ledgerkv add", which runs beside each, gets unauthenticated.
Actual: the Python client sends no Ledger-Principal, so its retry executes again as the new principal. The call returns the sum 2.

CASE_CONTROL=1 changes no principal."""
import concurrent.futures
import contextlib
import os
import shutil
import socket
import sys
import threading

from harness import CLIENT_AUTH, Certificate, create_directory, require_setup, reserve_port, run_case, run_command, start_cluster, wait_until

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Transaction, load_credentials


class FailingLink:
    """A TCP proxy that closes each connection in place of a response, from the commit of key until is_restored is set."""

    def __init__(self, cluster, key):
        self.cluster, self.key, self.is_restored = cluster, key, False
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
            while (content := source.recv(65536)) and (not is_response or self.is_restored or self.cluster.get_value(self.key) is None):
                target.sendall(content)
            target.shutdown(socket.SHUT_RDWR)

    def create_credentials(self, authority, certificate):
        directory = create_directory("terminal")
        for source, name in ((authority.path, "ca.crt"), (certificate.path, "client.crt"), (certificate.key_path, "client.key")):
            shutil.copy(source, directory / name)
        (directory / "endpoints").write_text(f"https://127.0.0.1:{self.listener.getsockname()[1]}\n")
        return directory


def add_with_python(credentials_directory, key):
    try:
        with Client(load_credentials(credentials_directory)) as client:
            return f"the sum {client.commit_transaction(Transaction([Add(key, 1)])).sums[key]}"
    except LedgerError as error:
        return f"{error.code} with the outcome {error.outcome}"


def add_with_command(credentials_directory, key):
    return f"exit status {run_command('add', key, 1, '--credentials', credentials_directory, '--timeout=30s', check=False).returncode}"


def check_counters():
    authority = Certificate("ca")
    cluster, results = start_cluster(3, *authority.get_ca_flags()), {}
    for common_name in ("gates", "crane"):
        certificate, calls = Certificate(common_name, authority, [CLIENT_AUTH]), {}
        cluster.run_client("principal", "add", common_name, "--grant=read,write", "--common-name", common_name)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            for client_name, add_one in (("python", add_with_python), ("command", add_with_command)):
                link = FailingLink(cluster, f"{common_name}-{client_name}")
                calls[link] = executor.submit(add_one, link.create_credentials(authority, certificate), link.key)
                require_setup(wait_until(lambda: cluster.get_value(link.key), 10), f"the first attempt commits {link.key}", None)
            if os.environ.get("CASE_CONTROL") == "1":
                pass
            elif common_name == "gates":
                cluster.run_client("principal", "add", "gate-17", "--grant=read,write", "--pin-cert", certificate.path)
            else:
                cluster.run_client("principal", "revoke", "crane")
                cluster.run_client("principal", "add", "crane-2", "--grant=read,write", "--common-name=crane")
            for link, call in calls.items():
                require_setup(not call.done(), f"the call for {link.key} is retrying", "it has ended")
                link.is_restored = True
                results[link.key] = (call.result(), cluster.get_value(link.key))
    return all(value == "1" for _, value in results.values()), "; ".join(f"{key} is {value} after {outcome}" for key, (outcome, value) in results.items())


if __name__ == "__main__":
    run_case(check_counters, "every counter is 1")
