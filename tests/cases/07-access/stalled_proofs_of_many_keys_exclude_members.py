"""Stalled membership proofs with many keys occupy all 16 slots, so a wiped node refuses the proofs of the real members.

Input: three nodes of 0.2.0 trust two CAs, and are upgraded and finalized. Nodes of the second CA replace nodes 3 and 2. Node 1 starts on an empty disk.
32 connections, each with its own key and a certificate of the second CA for removed node 3, send the header of a proof and no body.
Expected: node 1 rejoins, because those keys belong to no member (docs/operations/security.md).
Actual: in a ledger that began at cluster version 1, it refused the members' proofs with "is already reading 16 proofs". Nodes no longer need proofs.
CASE_CONTROL=1 uses 8 keys. The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
import os
import shutil
import signal
import socket
import sys
import threading
import time

import harness

CONNECTION_COUNT = 8 if os.environ.get("CASE_CONTROL") else 32


def create_node_context(cluster, ca):
    """Returns a TLS context with a new key and a certificate of ca for node 3."""
    directory = cluster.get_node_directory(3)
    harness.run_command("renew-certificate", "--cluster-dir", cluster.config_directory, "--node=3", *ca.get_ca_flags())
    return harness.create_tls_context(None, directory / "node.crt", directory / "node.key")


def stall_proofs(cluster, context, connection_times):
    header = ("POST /member-proof/v1 HTTP/1.1\r\nHost: test\r\nSec-Ledger-Peer-Protocol: 1\r\nLedger-Sender: 3\r\nLedger-Receiver: 1\r\n"
              f"Ledger-Id: {cluster.get_ledger_id()}\r\nContent-Length: 1000\r\n\r\n").encode()
    while True:
        try:
            with context.wrap_socket(socket.create_connection(("127.0.0.1", cluster.peer_ports[1]), timeout=6)) as connection:
                connection.sendall(header)
                connection_times.append(time.monotonic())
                connection.recv(1)
        except OSError:
            pass
        time.sleep(0.002)


def check_behavior():
    new_binary, old_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY")
    harness.require_setup(old_binary, "the path of release 0.2.0 in LEDGERKV_TEST_PREVIOUS_BINARY", old_binary)
    sys.argv[1] = old_binary
    cluster, second_ca = harness.Cluster(3), harness.Certificate("second CA")
    for path in cluster.config_directory.glob("*/ca.crt"):
        second_ca.append_to_file(path)
    initial_directory = shutil.copytree(cluster.get_node_directory(1), cluster.directory / "initial-node-1")
    cluster.start_all_nodes()
    cluster.put_value("container", "held")
    sys.argv[1] = new_binary
    harness.run_command("renew-certificate", "--cluster-dir", cluster.config_directory, "--node=2", *second_ca.get_ca_flags())
    for node_id in cluster.node_ids:
        cluster.stop_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.require_ready(*cluster.node_ids)
    time.sleep(1)
    cluster.run_client("upgrade", "finalize")
    contexts = [create_node_context(cluster, second_ca) for _ in range(CONNECTION_COUNT)]
    for old_id, new_id in (3, 4), (2, 5):
        cluster.run_client("member", "replace", old_id, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(new_id), *second_ca.get_ca_flags())
        cluster.start_nodes(new_id)
        cluster.run_client("member", "list", "--wait=30s")
        cluster.require_ready(new_id)
        cluster.stop_nodes(old_id)
    cluster.kill_nodes(1)
    shutil.rmtree(cluster.get_node_directory(1))
    initial_directory.rename(cluster.get_node_directory(1))
    # The members are paused so that their first proofs follow the stalled ones.
    for node_id in 4, 5:
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
    cluster.start_nodes(1, host="b")
    connection_times = []
    for context in contexts:
        threading.Thread(target=stall_proofs, args=(cluster, context, connection_times), daemon=True).start()
    harness.require_setup(harness.wait_until(lambda: len(connection_times) >= CONNECTION_COUNT, 10), "stalled connections", len(connection_times))
    for node_id in 4, 5:
        cluster.processes[node_id].send_signal(signal.SIGCONT)
    started_at = time.monotonic()
    if cluster.wait_until_ready(1, timeout=40):
        return cluster.get_value("container") == "held", f"node 1 is ready after {time.monotonic() - started_at:.1f} s and {len(connection_times)} connections"
    refusals = [line.partition("error=")[2] for line in cluster.read_log(1).splitlines() if "refused a membership proof" in line]
    return False, f"node 1 is not ready after {len(connection_times)} connections; its last refusal: {refusals[-1:]}"


harness.run_case(check_behavior, "node 1 rejoins within 40 s")
