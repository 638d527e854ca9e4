"""Input: three nodes with an archive hold the whole ledger. The archive becomes unavailable, and node 3 rebuilds an empty disk over slow links.
It is ready, because both peers have shown intact copies of the old chunks. A read of an old version goes to node 3.
Expected: 200, since the node "reads the missing records from the archive or its peers", and gives 503 only "if none supplies them".
Actual: 503 until the copy reaches that version. The node asks its peers only during an alarm, and an outage raises none.
CASE_CONTROL=1 leaves the archive available."""
import base64
import contextlib
import os
import shutil
import socket
import threading
import time

from harness import Cluster, create_directory, parse_version, require_setup, reserve_port, run_case, wait_until

FIRST_VALUE = "held by the first owner"
LINK_BYTES_PER_SECOND = 300_000


def get_archive_status(cluster, node_id):
    return cluster.get_status(node_id).get("archive", {})


def prepend_setting(cluster, line):
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text(line + "\n" + path.read_text())


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            destination.sendall(data)
            time.sleep(len(data) / LINK_BYTES_PER_SECOND)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def accept_connections(listener, target_port):
    while True:
        inbound = listener.accept()[0]
        try:
            outbound = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            inbound.close()
            continue
        start_thread(forward_bytes, inbound, outbound)
        start_thread(forward_bytes, outbound, inbound)


def wipe_node(cluster, node_id, flags=()):
    cluster.stop_nodes(node_id)
    shutil.rmtree(cluster.get_data_directory(node_id))
    cluster.start_nodes(node_id, flags=flags, host="b")


def check_read():
    archive_directory = create_directory("objects")
    cluster = Cluster(3, "--insecure", "--archive", archive_directory, "--chunk-size=64KiB", "--snapshot-interval=10")
    prepend_setting(cluster, 'wal_retention = "1 MiB"')
    cluster.start_all_nodes()
    first_id = cluster.put_value("container", FIRST_VALUE)
    cluster.put_value("container", "held by the second owner")
    for _ in range(40):
        version = parse_version(cluster.put_value("document", base64.b64encode(os.urandom(450_000)).decode()))
    cluster.put_value("document", "small")
    for index in range(600):
        cluster.put_value("counter", str(index).zfill(500))
    require_setup(wait_until(lambda: all(get_archive_status(cluster, node_id).get("archived_version", 0) >= version for node_id in cluster.node_ids), 30),
                  f"version {version} is archived within 30 s", cluster.get_status())
    time.sleep(2)  # A node lets its peers defer the archived chunks one poll after it has found them.
    if not os.environ.get("CASE_CONTROL"):
        archive_directory.rename(archive_directory.with_name("unmounted"))
    routes = []
    for node_id in (1, 2):
        port = reserve_port()
        start_thread(accept_connections, socket.create_server(("127.0.0.1", port)), cluster.peer_ports[node_id])
        routes.append(f"--peer-route={node_id}=127.0.0.1:{port}")
    wipe_node(cluster, 3, routes)
    cluster.require_ready(3)
    time.sleep(10)
    responses = {node_id: cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}") for node_id in cluster.node_ids}
    return responses[3][0] == 200, f"nodes 1 and 2 answer {responses[1][0]} and {responses[2][0]}, and node 3 answers {responses[3]}"


run_case(check_read, "node 3 returns the first write")
