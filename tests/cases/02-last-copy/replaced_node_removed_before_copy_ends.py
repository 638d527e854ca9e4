"""Input: three nodes with an archive. Node 3 retains the whole ledger, and the others have pruned it. One byte of the first archived chunk changes.
"member replace 3" follows while node 3 is up and current. Node 4 copies over slow links, and the messages of node 3 take 10 ms.
Expected: "a replaced node that is up also stays until its replacement has the old chunks", so that node 4 returns the first write.
Actual: the leader removes node 3 as soon as the other members answer a progress check before it does. Node 4 then ends its copy, and
no member has the first write.
CASE_CONTROL=1 makes node 3 the leader, which needs no answer from itself. CASE_DELAY_SECONDS=0 gives node 3 direct links."""
import base64
import contextlib
import os
import socket
import threading
import time

from harness import Cluster, create_directory, format_result, invert_byte, parse_version, require_setup, reserve_port, run_case, wait_until

FIRST_VALUE = "held by the first owner"
LINK_BYTES_PER_SECOND = 500_000


def get_archive_status(cluster, node_id):
    return cluster.get_status(node_id).get("archive", {})


def find_files(directory, content):
    return [path for path in directory.rglob("*") if path.is_file() and path.parent.name != "increments" and content in path.read_bytes()]


def prepend_setting(cluster, line):
    for path in cluster.config_directory.glob("node-*/config.toml"):
        path.write_text(line + "\n" + path.read_text())


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def forward_bytes(source, destination, delay_seconds):
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            time.sleep(delay_seconds)
            destination.sendall(data)
            time.sleep(len(data) / LINK_BYTES_PER_SECOND)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def accept_connections(listener, target_port, delay_seconds):
    while True:
        inbound = listener.accept()[0]
        try:
            outbound = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            inbound.close()
            continue
        start_thread(forward_bytes, inbound, outbound, delay_seconds)
        start_thread(forward_bytes, outbound, inbound, 0)


def start_links(cluster, peer_ids, delay_seconds):
    """Returns the flags that route a node's connections to peer_ids through proxies."""
    flags = []
    for peer_id in peer_ids:
        port = reserve_port()
        start_thread(accept_connections, socket.create_server(("127.0.0.1", port)), cluster.peer_ports[peer_id], delay_seconds)
        flags.append(f"--peer-route={peer_id}=127.0.0.1:{port}")
    return flags


def check_replacement():
    archive_directory = create_directory("objects")
    cluster = Cluster(3, "--insecure", "--archive", archive_directory, "--chunk-size=64KiB", "--snapshot-interval=10")
    prepend_setting(cluster, 'wal_retention = "1 MiB"')
    for node_id in (1, 2):
        path = cluster.get_node_directory(node_id) / "config.toml"
        path.write_text(path.read_text().replace("[archive]\n", '[archive]\nlocal_retention = "64 KiB"\n'))
    cluster.start_all_nodes()
    first_id = cluster.put_value("container", FIRST_VALUE)
    cluster.put_value("container", "held by the second owner")
    for _ in range(20):
        version = parse_version(cluster.put_value("document", base64.b64encode(os.urandom(450_000)).decode()))
    cluster.put_value("document", "small")

    def write_batch():
        cluster.import_rows("padding", 100, 100 + time.time_ns() % 400)
        return all(get_archive_status(cluster, node_id).get("pruned_version", 0) >= version for node_id in (1, 2))

    require_setup(wait_until(write_batch, 40, 0.5), f"nodes 1 and 2 prune version {version} within 40 s", get_archive_status(cluster, 2))
    objects = find_files(archive_directory, FIRST_VALUE.encode())
    require_setup(len(objects) == 1, "one archived object with the first write", objects)
    invert_byte(objects[0], objects[0].read_bytes().index(FIRST_VALUE.encode()))
    if delay_seconds := float(os.environ.get("CASE_DELAY_SECONDS", 0.01)):
        cluster.stop_nodes(3)
        cluster.start_nodes(3, flags=start_links(cluster, (1, 2), delay_seconds))
        cluster.require_ready(1, 2, 3)
    cluster.run_client("member", "transfer-leader", 3 if os.environ.get("CASE_CONTROL") else 1)

    cluster.run_client("member", "replace", 3, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    cluster.start_nodes(4, flags=start_links(cluster, (1, 2, 3), 0))
    started_at = time.monotonic()
    result = cluster.run_client("member", "list", "--wait=60s", check=False)
    duration_seconds, alarms = time.monotonic() - started_at, cluster.get_status(4).get("alarms")
    is_ready = cluster.wait_until_ready(1, 2, 4, timeout=10)
    statuses = {node_id: cluster.send_request(node_id, "GET", f"/v1/kv/container?as_of={first_id}&timeout=3s")[0] for node_id in (1, 2, 4)}
    return result.returncode != 0 or 200 in statuses.values(), (
        f"member list --wait has {format_result(result)} after {duration_seconds:.0f} s, when node 4 has the alarms {alarms}; "
        f"nodes 1, 2 and 4 are ready: {is_ready}; the read as of {first_id} has the statuses {statuses}")


run_case(check_replacement, "node 3 stays, or a member returns the first write")
