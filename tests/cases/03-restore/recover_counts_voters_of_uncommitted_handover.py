"""`recover` reports that no acknowledged write is lost, because it counts the voters of a handover that never committed.

Input: three voters at three sites, with node 3 as the leader. Data reaches nodes 1 and 2 after 150 ms. Node 4 is added. The site of nodes 3 and 4
fails while the handover of the promotion is in transit. Nodes 1 and 2 commit a write and are lost. `recover` gets the current directories of nodes 3 and 4.
Expected: the command reports that writes may be lost (docs/operations/backup.md#recovering-from-a-lost-majority).
Actual: it counts two missing nodes of four voters, reports may_lose_writes as false, and prints "no acknowledged write is lost".
CASE_CONTROL=1 never starts the promotion, and recovers from node 3."""
import concurrent.futures
import contextlib
import json
import os
import queue
import socket
import threading
import time

import harness

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
DELAY_SECONDS = 0.15

link_delay = threading.Event()


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def copy_stream(source, destination, delay_seconds, link_failure):
    segments = queue.SimpleQueue()

    def send_segments():
        with contextlib.suppress(OSError):
            for due_time, content in iter(segments.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                if link_failure and link_failure.is_set():
                    break
                destination.sendall(content)
            destination.shutdown(socket.SHUT_RDWR)

    start_thread(send_segments)
    with contextlib.suppress(OSError):
        while content := source.recv(65536):
            segments.put((time.monotonic() + (delay_seconds if link_delay.is_set() else 0), content))
    segments.put(None)


def start_delay_proxy(upstream_port, delay_seconds, link_failure=None):
    """Returns a port whose input reaches upstream_port after delay_seconds while link_delay is set."""
    listener = socket.create_server(("127.0.0.1", harness.reserve_port()))

    def accept_connections():
        while True:
            client = listener.accept()[0]
            try:
                upstream = socket.create_connection(("127.0.0.1", upstream_port))
            except OSError:
                client.close()
                continue
            start_thread(copy_stream, client, upstream, delay_seconds, link_failure)
            start_thread(copy_stream, upstream, client, 0, link_failure)

    start_thread(accept_connections)
    return listener.getsockname()[1]


def count_known_voters(cluster, node_id):
    membership = json.loads((cluster.get_node_directory(node_id) / "members.json").read_text())["current"]
    return sum(not member["learner"] for member in membership["members"])


def submit_write(cluster, node_id, key):
    def try_write():
        response = cluster.send_request(node_id, "PUT", f"/v1/kv/{key}?timeout=5s", "held by B")
        return response[0] == 200 and response

    return harness.wait_until(try_write, 10, 0.01) or (503, {})


def check_behavior():
    cluster = harness.Cluster(3, "--insecure")
    link_failure = threading.Event()

    def create_route(node_id, failure=None):
        return f"--peer-route={node_id}=127.0.0.1:{start_delay_proxy(cluster.peer_ports[node_id], DELAY_SECONDS, failure)}"

    site_routes = [create_route(1, link_failure), create_route(2, link_failure)]
    cluster.start_nodes(1, flags=[create_route(2)])
    cluster.start_nodes(2, flags=[create_route(1)])
    cluster.start_nodes(3, flags=site_routes)
    cluster.require_ready(*cluster.node_ids)
    is_transferred = harness.wait_until(lambda: cluster.run_client("member", "transfer-leader", 3, check=False).returncode == 0, 20)
    harness.require_setup(is_transferred, "node 3 leads within 20 s", cluster.get_status())
    cluster.run_client("member", "add", "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(4))
    link_delay.set()
    if not IS_CONTROL:
        cluster.start_nodes(4, flags=site_routes)
        harness.require_setup(harness.wait_until(lambda: count_known_voters(cluster, 3) == 4, 20, 0.002), "node 3 logs the handover within 20 s", cluster.get_status(3))
        time.sleep(DELAY_SECONDS / 4)
    link_failure.set()
    survivor_ids = [3] if IS_CONTROL else [3, 4]
    cluster.kill_nodes(*survivor_ids)
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        responses = list(executor.map(lambda index: submit_write(cluster, index % 2 + 1, f"container/{index}"), range(8)))
    transaction_ids = [content["transaction_id"] for status, content in responses if status == 200]
    harness.require_setup(transaction_ids, "nodes 1 and 2 commit a write", responses[0])
    cluster.kill_nodes()
    result = harness.run_command("recover", *map(cluster.get_data_directory, survivor_ids), "--dry-run", "--json",
                                 *cluster.get_trust_flags(), "--output-dir", cluster.directory / "recovered")
    summary = json.loads(result.stdout)
    return summary["may_lose_writes"], (f"the transactions {transaction_ids} were acknowledged, recover keeps {summary['parent']['transaction_id']}, "
                                        f"the missing nodes are {summary['missing_node_ids']}, and may_lose_writes is {summary['may_lose_writes']}")


if __name__ == "__main__":
    harness.run_case(check_behavior, "recover reports that writes may be lost")
