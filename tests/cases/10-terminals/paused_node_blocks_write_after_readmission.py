"""Input: an idle Python client is readmitted under another name, and the leader is paused. The client's first endpoint is a follower, and its
second is an address of the leader to which it has no connection. It sends one write, and has an attempt timeout above its timeout.
Expected: the write commits as the new principal after the election, since the only attempt that was sent is refused as not submitted.
Actual: the call waits for its hedged attempt, whose TLS handshake with the paused node never ends, and fails with timeout.

CASE_CONTROL=1 pauses no node."""
import contextlib
import os
import shutil
import signal
import socket
import sys
import threading

from harness import CLIENT_AUTH, Certificate, create_directory, reserve_port, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, load_credentials


def copy_bytes(source, target):
    with contextlib.suppress(OSError):
        while content := source.recv(65536):
            target.sendall(content)


def forward_connections(listener, port):
    while True:
        inbound, outbound = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for arguments in ((inbound, outbound), (outbound, inbound)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def check_write():
    authority, directory = Certificate("ca"), create_directory("terminal")
    cluster, certificate = start_cluster(3, *authority.get_ca_flags()), Certificate("gate", authority, [CLIENT_AUTH])
    for source, name in ((authority.path, "ca.crt"), (certificate.path, "client.crt"), (certificate.key_path, "client.key")):
        shutil.copy(source, directory / name)
    cluster.run_client("principal", "add", "gate", "--grant=read,write", "--common-name=gate")
    leader_id, leader_port = cluster.get_status()["leader_id"], reserve_port()
    follower_url = f"https://127.0.0.1:{cluster.client_ports[leader_id % 3 + 1]}"
    (directory / "endpoints").write_text(f"{follower_url}\nhttps://127.0.0.1:{leader_port}\n")
    with Client(load_credentials(directory), timeout=15, attempt_timeout=60, preferred_endpoint=follower_url, discover_members=False) as client:
        client.put_value("first", b"")
        cluster.run_client("principal", "revoke", "gate")
        cluster.run_client("principal", "add", "gate-2", "--grant=read,write", "--common-name=gate")
        cluster.send_request(leader_id % 3 + 1, "GET", "/v1/kv/first")  # The follower applies the change.
        threading.Thread(target=forward_connections, args=(socket.create_server(("127.0.0.1", leader_port)), cluster.client_ports[leader_id]), daemon=True).start()
        if os.environ.get("CASE_CONTROL") != "1":
            cluster.processes[leader_id].send_signal(signal.SIGSTOP)
        try:
            client.put_value("second", b"")
        except LedgerError as error:
            return False, f"{error.code} with the outcome {error.outcome}"
        finally:
            cluster.processes[leader_id].send_signal(signal.SIGCONT)
    return True, "the write commits"


run_case(check_write, "the write commits")
