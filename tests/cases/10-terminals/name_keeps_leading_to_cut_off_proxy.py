"""Input: two sites each run deploy/haproxy.cfg, and ledger.example has the addresses of both. The first site, with node 1 of three, is cut off
from the second. A new Python client, "ledgerkv put" and "ledgerkv get" then use the TLS passthrough port under that name.
Expected: all succeed, because the second address leads to a majority (CLIENT-1, CLIENT-5, CORE-15).
Actual: the first proxy has no ready node, so it accepts each connection and closes it. The Go client changes its address only after a timeout
or an HTTP error, so every attempt of every call fails there with EOF. The Python client commits.

CASE_CONTROL=1 lists the second site's address first. The case needs root, unshare and haproxy."""
import contextlib
import dataclasses
import fcntl
import os
import pathlib
import re
import shutil
import socket
import struct
import subprocess
import sys
import threading

from harness import Cluster, create_directory, format_result, require_setup, reserve_port, run_case, start_process, wait_until

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, load_credentials

SIOCSIFFLAGS, IFF_UP = 0x8914, 1
PROXY_ADDRESSES = ["127.0.0.2", "127.0.0.3"]


class SiteLinks:
    """TCP proxies for all traffic between the two sites."""

    def __init__(self):
        self.sockets = []

    def start_proxy(self, target_port):
        listener = socket.create_server(("127.0.0.1", reserve_port()))
        self.sockets.append(listener)
        threading.Thread(target=self.accept_connections, args=(listener, target_port), daemon=True).start()
        return listener.getsockname()[1]

    def accept_connections(self, listener, target_port):
        with contextlib.suppress(OSError):
            while True:
                inbound = listener.accept()[0]
                try:
                    outbound = socket.create_connection(("127.0.0.1", target_port))
                except OSError:
                    inbound.close()
                    continue
                self.sockets += [inbound, outbound]
                for arguments in ((inbound, outbound), (outbound, inbound)):
                    threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, target):
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while content := source.recv(65536):
                target.sendall(content)
            target.shutdown(socket.SHUT_RDWR)

    def cut_links(self):
        for link in self.sockets:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)


def start_haproxy(cluster, address, client_ports):
    """Changes only the addresses, the names and the certificate of the unused port in the shipped file. Returns the path of the log."""
    directory, text = create_directory("proxy"), pathlib.Path("deploy/haproxy.cfg").read_text()
    text = re.sub(r"bind 0\.0\.0\.0:443 .*", f"bind 127.0.0.1:{reserve_port()}", text).replace("0.0.0.0:8443", address)
    text = text.replace("/etc/ledgerkv/ca.crt", str(cluster.config_directory / "admin/ca.crt"))
    for node_id, client_port in client_ports.items():
        text = text.replace(f"db{node_id}:7401", f"127.0.0.1:{client_port}")
    (directory / "haproxy.cfg").write_text(text)
    with open(directory / "haproxy.log", "w") as log_file:
        start_process(["haproxy", "-db", "-n", "1000", "-f", directory / "haproxy.cfg"], stdout=log_file, stderr=log_file)
    return directory / "haproxy.log"


def configure_network(addresses):
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    hosts_path = create_directory("hosts") / "hosts"
    hosts_path.write_text("127.0.0.1 localhost\n" + "".join(f"{address} ledger.example\n" for address in addresses))
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)


def start_partitioned_sites(addresses):
    """Returns the cluster and the URL of a name with addresses. The site of PROXY_ADDRESSES[0] is cut off."""
    require_setup(os.environ.get("CASE_NAMESPACES") and shutil.which("haproxy"), "root, and haproxy in PATH", None)
    configure_network(addresses)
    cluster, links, port = Cluster(3, "--tls-host=ledger.example"), SiteLinks(), reserve_port()
    for node_id in cluster.node_ids:
        remote_ids = [peer_id for peer_id in cluster.node_ids if (peer_id == 1) != (node_id == 1)]
        cluster.start_nodes(node_id, flags=[f"--peer-route={peer_id}=127.0.0.1:{links.start_proxy(cluster.peer_ports[peer_id])}" for peer_id in remote_ids])
    cluster.require_ready(*cluster.node_ids)
    for site_index, address in reversed(list(enumerate(PROXY_ADDRESSES))):
        ports = {node_id: target if (node_id == 1) == (site_index == 0) else links.start_proxy(target) for node_id, target in cluster.client_ports.items()}
        log_path = start_haproxy(cluster, f"{address}:{port}", ports)
    endpoint = f"https://ledger.example:{port}"
    cluster.run_client("put", "key", "before", "--endpoints", endpoint)

    links.cut_links()
    has_no_node = wait_until(lambda: "'connections' has no server available" in log_path.read_text(), 15)
    require_setup(has_no_node, "the first proxy has no ready node", log_path.read_text()[-400:])
    cluster.require_ready(2, 3)
    return cluster, endpoint


def enter_namespaces():
    if not os.environ.get("CASE_NAMESPACES") and os.geteuid() == 0:
        os.execvpe("unshare", ["unshare", "--mount", "--net", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_NAMESPACES": "1"})


def check_calls():
    cluster, endpoint = start_partitioned_sites(PROXY_ADDRESSES[::-1] if os.environ.get("CASE_CONTROL") == "1" else PROXY_ADDRESSES)
    failures = []
    credentials = dataclasses.replace(load_credentials(cluster.config_directory / "admin"), endpoints=[endpoint], members_file=None)
    try:
        with Client(credentials, timeout=10) as client:
            client.put_value("key", b"python")
    except LedgerError as error:
        failures.append(f"Python: {error}")
    for arguments in (["put", "key", "after"], ["get", "key"]):
        if (result := cluster.run_client(*arguments, "--endpoints", endpoint, check=False)).returncode != 0:
            failures.append(f"{arguments[0]}: {format_result(result)}")
    return not failures, f"{len(failures)} of 3 calls fail: {failures}"


if __name__ == "__main__":
    enter_namespaces()
    run_case(check_calls, "every call succeeds")
