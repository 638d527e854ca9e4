"""Input: a Python client with an RSA client certificate adds 1 to a counter. The write commits, and its response is lost. While the call is retrying, the terminal
is provisioned anew: ca.crt gains a CA, and client.crt and client.key become those of another principal, from "principal add --certificate" (ECDSA).
Expected: the client keeps its first certificate (docs/reference/python.md#limits), and one call executes at most once.
Actual: the changed ca.crt makes the client build a TLS context, into which it loads the new key pair and then the first one. OpenSSL keeps one pair per key
type, and prefers the ECDSA one. The retry executes again as the other principal, and the call reports success. The case needs the command openssl.

With CASE_CONTROL=1 ca.crt stays unchanged."""
import contextlib
import dataclasses
import os
import shutil
import socket
import subprocess
import sys
import threading

from harness import Certificate, require_setup, reserve_port, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Transaction, load_credentials


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def start_lossy_proxy(cluster, on_loss):
    """Returns the port of a TCP proxy. It closes the connection that has the first response after the commit, and calls on_loss before that."""
    port, is_lost = reserve_port(), threading.Event()
    listener = socket.create_server(("127.0.0.1", port))

    def forward_bytes(source, destination, is_response):
        with contextlib.suppress(OSError):
            while segment := source.recv(65536):
                if is_response and not is_lost.is_set() and cluster.get_value("counter") is not None:
                    is_lost.set()
                    on_loss()
                    break
                destination.sendall(segment)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            inbound, outbound = listener.accept()[0], socket.create_connection(("127.0.0.1", cluster.client_ports[1]))
            start_thread(forward_bytes, inbound, outbound, False)
            start_thread(forward_bytes, outbound, inbound, True)

    start_thread(accept_connections)
    return port, is_lost


def check_addition():
    cluster = start_cluster(1)
    directory, new_directory = cluster.directory / "gate-17", cluster.directory / "gate-17-new"
    directory.mkdir()
    shutil.copy(cluster.config_directory / "admin/ca.crt", directory)
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=gate-17", "-addext", "extendedKeyUsage=clientAuth",
                    "-addext", "basicConstraints=critical,CA:FALSE", "-keyout", directory / "client.key", "-out", directory / "client.crt"], check=True, capture_output=True)
    cluster.run_client("principal", "add", "gate-17", "--grant", "read,write", "--pin-cert", directory / "client.crt")
    cluster.run_client("principal", "add", "gate-17-new", "--grant", "read,write", "--certificate", "--output-dir", new_directory)

    def replace_credentials():
        for file_name in ("client.crt", "client.key"):
            shutil.copy(new_directory / file_name, directory / file_name)
        if not os.environ.get("CASE_CONTROL"):
            Certificate("next CA").append_to_file(directory / "ca.crt")

    port, is_lost = start_lossy_proxy(cluster, replace_credentials)
    with Client(dataclasses.replace(load_credentials(directory), endpoints=[f"https://127.0.0.1:{port}"])) as client:
        try:
            outcome = client.commit_transaction(Transaction([Add("counter", 1)])).sums
        except LedgerError as error:
            outcome = error
    require_setup(is_lost.is_set(), "the proxy drops a response", outcome)
    value = cluster.get_value("counter")
    return value == "1", f"the call gives {outcome}; the counter is {value}; its history is {cluster.run_client('history', 'counter').stdout}"


run_case(check_addition, "the counter is 1")
