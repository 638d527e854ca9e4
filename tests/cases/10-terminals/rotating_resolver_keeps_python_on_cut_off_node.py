"""Input: ledger.example has the addresses of nodes 1 and 2 of three, and its DNS server rotates them with each query. Node 1 is cut off
from its peers. A Python client and "ledgerkv put" each write under that name.
Expected: both commit, because a client leaves a node without a majority behind a name with several addresses (CLIENT-5, CHANGELOG.md).
Actual: the Python client advances an index into each new answer. The rotation cancels that, so every attempt reaches node 1.

CASE_CONTROL=1 keeps the order of the addresses. The case needs root and unshare."""
import dataclasses
import os
import socket
import struct
import subprocess
import sys
import threading

from harness import Cluster, create_directory, format_result, require_setup, reserve_port, run_case, wait_until
from name_keeps_leading_to_cut_off_proxy import PROXY_ADDRESSES, SiteLinks, configure_network, enter_namespaces

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, load_credentials

DNS_HEADER_BYTES, TYPE_A = 12, b"\0\1"


def answer_queries(server, addresses):
    while True:
        query, sender = server.recvfrom(512)
        question = query[DNS_HEADER_BYTES:query.index(b"\0", DNS_HEADER_BYTES) + 5]
        records = [struct.pack(">3HIH", 0xC00C, 1, 1, 0, 4) + socket.inet_aton(address) for address in addresses if question[-4:-2] == TYPE_A]
        if records and os.environ.get("CASE_CONTROL") != "1":
            addresses.append(addresses.pop(0))
        server.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, len(records), 0, 0) + question + b"".join(records), sender)


def start_resolver(addresses):
    path = create_directory("resolver") / "resolv.conf"
    path.write_text("nameserver 127.0.0.1\n")
    subprocess.run(["mount", "--bind", path, "/etc/resolv.conf"], check=True)
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))
    threading.Thread(target=answer_queries, args=(server, addresses), daemon=True).start()


def check_writes():
    require_setup(os.environ.get("CASE_NAMESPACES"), "root", None)
    configure_network([])
    start_resolver(addresses := list(PROXY_ADDRESSES))
    cluster, peer_links, port = Cluster(3, "--tls-host=ledger.example"), SiteLinks(), reserve_port()
    for node_id in cluster.node_ids:
        remote_ids = [peer_id for peer_id in cluster.node_ids if (peer_id == 1) != (node_id == 1)]
        cluster.start_nodes(node_id, flags=[f"--peer-route={peer_id}=127.0.0.1:{peer_links.start_proxy(cluster.peer_ports[peer_id])}" for peer_id in remote_ids])
    cluster.require_ready(*cluster.node_ids)
    cluster.wait_until_signed()
    for node_id, address in enumerate(PROXY_ADDRESSES, 1):
        threading.Thread(target=SiteLinks().accept_connections, args=(socket.create_server((address, port)), cluster.client_ports[node_id]), daemon=True).start()
    peer_links.cut_links()
    require_setup(wait_until(lambda: cluster.send_request(1, "GET", "/readyz")[0] == 503, 10), "node 1 is not ready", None)
    cluster.require_ready(2, 3)

    endpoint, failures = f"https://ledger.example:{port}", []
    credentials = dataclasses.replace(load_credentials(cluster.config_directory / "admin"), endpoints=[endpoint], members_file=None)
    try:
        with Client(credentials, timeout=10) as client:
            client.put_value("key", b"python")
    except LedgerError as error:
        failures.append(f"Python: {error}")
    addresses.sort()
    if (result := cluster.run_client("put", "key", "command", "--endpoints", endpoint, check=False)).returncode != 0:
        failures.append(f"put: {format_result(result)}")
    return not failures, f"{len(failures)} of 2 writes fail: {failures}"


enter_namespaces()
run_case(check_writes, "both writes commit")
