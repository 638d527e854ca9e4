"""Input: three nodes with an archive. Node 1 retains the whole ledger, and node 2 has pruned it. One byte of the first archived chunk changes.
Node 3 rebuilds an empty disk over slow links, and is correctly not ready. After 32 s of its copy, node 1 restarts, which takes 2 s.
Once every node is ready, the disk of node 1 is replaced.
Expected: the copy "waits 30 s for a member that does not answer", and wiping nodes in turn, each after the previous one is ready, loses nothing.
Actual: the 30 s count from the start of the copy, so node 3 ends its copy at the first failed query, without a read of the archive, and is ready.
No member then has the first write.
CASE_CONTROL=1 does not restart node 1. CASE_RESTART_SECONDS=5 restarts it earlier: node 3 then continues its copy, but is ready at once."""
import base64
import contextlib
import os
import shutil
import socket
import threading
import time

from harness import Cluster, create_directory, invert_byte, parse_version, require_setup, reserve_port, run_case, wait_until

FIRST_VALUE = "held by the first owner"
LINK_BYTES_PER_SECOND = 300_000


def get_archive_status(cluster, node_id):
    return cluster.get_status(node_id).get("archive", {})


def find_files(directory, content):
    return [path for path in directory.rglob("*") if path.is_file() and path.parent.name != "increments" and content in path.read_bytes()]


def write_until_all_pruned(cluster, node_ids, version):
    def write_batch():
        cluster.import_rows(f"padding/{time.time_ns()}", 300, 1000)
        return all(get_archive_status(cluster, node_id).get("pruned_version", 0) >= version for node_id in node_ids)

    require_setup(wait_until(write_batch, 45, 0.5), f"nodes {node_ids} prune version {version} within 45 s", get_archive_status(cluster, node_ids[0]))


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


def check_rebuilds():
    archive_directory = create_directory("objects")
    cluster = Cluster(3, "--insecure", "--archive", archive_directory, "--chunk-size=64KiB", "--snapshot-interval=10")
    prepend_setting(cluster, 'wal_retention = "1 MiB"')
    path = cluster.get_node_directory(2) / "config.toml"
    path.write_text(path.read_text().replace("[archive]\n", '[archive]\nlocal_retention = "64 KiB"\n'))
    cluster.start_all_nodes()
    first_id = cluster.put_value("container", FIRST_VALUE)
    cluster.put_value("container", "held by the second owner")
    for _ in range(60):
        version = parse_version(cluster.put_value("document", base64.b64encode(os.urandom(450_000)).decode()))
    cluster.put_value("document", "small")

    def write_batch():
        for index in range(100):
            cluster.put_value("counter", str(index).zfill(500))
        return get_archive_status(cluster, 2).get("pruned_version", 0) >= version

    require_setup(wait_until(write_batch, 35, 0.5), f"node 2 prunes version {version} within 35 s", get_archive_status(cluster, 2))
    objects = find_files(archive_directory, FIRST_VALUE.encode())
    require_setup(len(objects) == 1, "one archived object with the first write", objects)
    invert_byte(objects[0], objects[0].read_bytes().index(FIRST_VALUE.encode()))
    routes = []
    for node_id in (1, 2):
        port = reserve_port()
        start_thread(accept_connections, socket.create_server(("127.0.0.1", port)), cluster.peer_ports[node_id])
        routes.append(f"--peer-route={node_id}=127.0.0.1:{port}")
    wipe_node(cluster, 3, routes)
    require_setup(wait_until(lambda: "still copying" in str(cluster.get_status(3).get("alarms")), 20), "node 3 defers chunks", cluster.get_status(3))
    require_setup(not cluster.wait_until_ready(3, timeout=int(os.environ.get("CASE_RESTART_SECONDS", 32))), "node 3 is not ready", cluster.get_status(3))
    if not os.environ.get("CASE_CONTROL"):
        cluster.stop_nodes(1)
        time.sleep(2)
        cluster.start_nodes(1)
    if is_ready := cluster.wait_until_ready(1, 2, 3, timeout=10):
        wipe_node(cluster, 1)
        wait_until(lambda: cluster.send_request(1, "GET", "/v1/kv/container")[0] == 200, 10)
    statuses = {node_id: cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}&timeout=3s")[0] for node_id in cluster.node_ids}
    lines = [line for line in cluster.read_log(3).splitlines() if "old chunks" in line]
    return 200 in statuses.values(), f"every node became ready: {is_ready}; the read as of {first_id} has the statuses {statuses}; node 3 logged {lines[-1:]}"


run_case(check_rebuilds, "a member returns the first write")
