"""Input: a Go and a Python client reach three nodes only through the TLS passthrough port of deploy/haproxy.cfg. The node that holds their
connections is then cut off from its peers. HAProxy marks it as down, and the other two nodes serve. Each client writes again, with a timeout of 20 s.
Expected: the writes commit, because a majority is connected and every new connection leads to it (CLIENT-5, CORE-15, docs/operations/proxies.md).
Actual: the node answers 503 and keeps the connection open. Both clients send every retry on that connection, and time out.

With CASE_CONTROL=1 that node is killed instead, which closes the connections. The case needs go and haproxy."""
import contextlib
import dataclasses
import os
import pathlib
import re
import shutil
import socket
import subprocess
import sys
import threading
import time

from harness import Cluster, create_directory, require_setup, reserve_port, run_case, start_process, wait_until

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, load_credentials

GO_TERMINAL = """
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"hubbard.example/ledgerkv/client"
)

func main() {
	options, err := client.LoadCredentials(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	options.Endpoints, options.MembersFile, options.Timeout = os.Args[2:], "", 20*time.Second
	connection, err := client.New(options)
	if err != nil {
		log.Fatal(err)
	}
	for keys := bufio.NewScanner(os.Stdin); keys.Scan(); {
		if _, err := connection.Put(context.Background(), keys.Text(), nil); err != nil {
			fmt.Println(err)
		} else {
			fmt.Println("committed")
		}
	}
}
"""


class PeerLinks:
    """TCP proxies for the links of node 1."""

    def __init__(self, cluster):
        self.cluster, self.sockets = cluster, []

    def create_route_flags(self, node_id):
        return [self.start_proxy(peer_id) for peer_id in self.cluster.node_ids if (peer_id == 1) != (node_id == 1)]

    def start_proxy(self, peer_id):
        listener = socket.create_server(("127.0.0.1", reserve_port()))
        self.sockets.append(listener)
        threading.Thread(target=self.accept_connections, args=(listener, peer_id), daemon=True).start()
        return f"--peer-route={peer_id}=127.0.0.1:{listener.getsockname()[1]}"

    def accept_connections(self, listener, peer_id):
        with contextlib.suppress(OSError):
            while True:
                inbound = listener.accept()[0]
                try:
                    outbound = socket.create_connection(("127.0.0.1", self.cluster.peer_ports[peer_id]))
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


def start_haproxy(cluster, directory):
    """Changes only the addresses, the names and the certificate of the unused port in the shipped file. Returns the passthrough URL."""
    port, text = reserve_port(), pathlib.Path("deploy/haproxy.cfg").read_text()
    text = re.sub(r"bind 0\.0\.0\.0:443 .*", f"bind 127.0.0.1:{reserve_port()}", text).replace("0.0.0.0:8443", f"127.0.0.1:{port}")
    text = text.replace("/etc/ledgerkv/ca.crt", str(cluster.config_directory / "admin/ca.crt"))
    for node_id, client_port in cluster.client_ports.items():
        text = text.replace(f"db{node_id}:7401", f"127.0.0.1:{client_port}")
    (directory / "haproxy.cfg").write_text(text)
    with open(directory / "haproxy.log", "w") as log_file:
        start_process(["haproxy", "-db", "-n", "1000", "-f", directory / "haproxy.cfg"], stdout=log_file, stderr=log_file)
    time.sleep(1)
    return f"https://127.0.0.1:{port}"


def put_with_python(client):
    try:
        client.put_value("python", b"")
    except LedgerError as error:
        return str(error)
    return "committed"


def check_writes():
    require_setup(shutil.which("haproxy"), "haproxy in PATH", None)
    cluster, directory = Cluster(3, "--tls-host=ledger.example"), create_directory("terminal")
    (directory / "main.go").write_text(GO_TERMINAL)
    build = subprocess.run(["go", "build", "-o", directory / "terminal", directory / "main.go"], capture_output=True, text=True)
    require_setup(build.returncode == 0, "the terminal builds in the ledgerkv checkout", build.stderr[-400:])
    links, credentials_directory = PeerLinks(cluster), cluster.config_directory / "admin"
    for node_id in cluster.node_ids:
        cluster.start_nodes(node_id, flags=links.create_route_flags(node_id))
    cluster.require_ready(*cluster.node_ids)
    cluster.wait_until_signed()
    endpoint = start_haproxy(cluster, directory)
    credentials = dataclasses.replace(load_credentials(credentials_directory), endpoints=[endpoint], members_file=None)

    # HAProxy assigns connections in turn, so one client of each language reaches each node.
    terminals = [start_process([directory / "terminal", credentials_directory, endpoint], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
                 for _ in cluster.node_ids]
    clients = [Client(credentials, timeout=20) for _ in cluster.node_ids]
    for terminal in terminals:
        print("go", file=terminal.stdin, flush=True)
        require_setup((outcome := terminal.stdout.readline()) == "committed\n", "the first Go write commits", outcome)
    for client in clients:
        require_setup((outcome := put_with_python(client)) == "committed", "the first Python write commits", outcome)

    if os.environ.get("CASE_CONTROL") == "1":
        cluster.kill_nodes(1)
    else:
        links.cut_links()
    is_down = wait_until(lambda: "connections/node1 is DOWN" in (directory / "haproxy.log").read_text(), 15)
    require_setup(is_down, "HAProxy marks node 1 as down", (directory / "haproxy.log").read_text()[-400:])
    cluster.require_ready(2, 3)
    require_setup((outcome := put_with_python(Client(credentials))) == "committed", "a new client commits through the proxy", outcome)

    for terminal in terminals:
        print("go", file=terminal.stdin, flush=True)
    outcomes = [("Python", put_with_python(client)) for client in clients] + [("Go", terminal.stdout.readline().strip()) for terminal in terminals]
    failures = [outcome for outcome in outcomes if outcome[1] != "committed"]
    return not failures, f"{len(failures)} of {len(outcomes)} writes fail: {failures}"


run_case(check_writes, "every write commits")
