#!/usr/bin/python3
"""After an upgrade, "standby promote" decides a second genesis although release 0.3.0 has promoted a node that is down.

Input: The cluster is lost. The command of release 0.3.0 promotes node 1, and its link to nodes 2 and 3 fails at that step.
All nodes are killed. Nodes 2 and 3 restart with this build, whose command is run in the same directory. Node 1 then returns.
CASE_CONTROL=1 lets node 1 return before the command.

Expected: The command completes the first promotion, nodes 2 and 3 commit a write, and node 1 has their genesis and reads that write.

Actual: Nodes 2 and 3 start the same ledger ID with another genesis than node 1's.

The case needs LEDGERKV_TEST_RELEASE_0_3_0_BINARY.
"""
import contextlib
import json
import os
import socket
import sys
import threading

import harness


def start_proxy(port, upstream_port, is_cut):
    """Closes each connection with a part for which is_cut is true."""
    listener = socket.create_server(("127.0.0.1", port))

    def copy_bytes(source, target):
        with contextlib.suppress(OSError):
            while (content := source.recv(65536)) and not is_cut(content):
                target.sendall(content)
        for connection in (source, target):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            client = listener.accept()[0]
            try:
                upstream = socket.create_connection(("127.0.0.1", upstream_port))
            except OSError:
                client.close()
                continue
            threading.Thread(target=copy_bytes, args=(client, upstream), daemon=True).start()
            threading.Thread(target=copy_bytes, args=(upstream, client), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def check_behavior():
    current_binary, sys.argv[1] = sys.argv[1], os.environ.get("LEDGERKV_TEST_RELEASE_0_3_0_BINARY", "")
    harness.require_setup(sys.argv[1], "LEDGERKV_TEST_RELEASE_0_3_0_BINARY", "it is unset")
    cluster, standby = harness.start_cluster(1, "--insecure"), harness.Cluster(3, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    is_armed, flags = threading.Event(), {}

    def create_filter(node_id):
        def is_cut(content):
            # Node 1 shows no statement, as if it had gone down before the next poll of a sibling.
            return is_armed.is_set() and (b'GET /v1/succession' if node_id == 1 else b'"salt_seed"') in content
        return is_cut

    for node_id in standby.node_ids:
        listen_port = harness.reserve_port()
        flags[node_id] = ["--client-listen", f"127.0.0.1:{listen_port}"]
        start_proxy(standby.client_ports[node_id], listen_port, create_filter(node_id))
        standby.start_nodes(node_id, flags=flags[node_id])
    standby.require_ready(*standby.node_ids)
    cluster.wait_until_signed()
    harness.require_setup(harness.wait_until(lambda: standby.send_request(2, "GET", "/v1/kv/marker")[0] == 200, 10), "the standby has the marker", None)
    cluster.kill_nodes()

    is_armed.set()
    arguments = ["standby", "promote", standby.config_directory, "--succession-key", cluster.config_directory / "succession.key", "--accept-loss"]
    first = harness.run_command(*arguments, check=False, kill_after=20)
    trust_paths = [standby.get_node_directory(node_id) / "trust.json" for node_id in standby.node_ids]
    is_half_delivered = harness.wait_until(lambda: [path.exists() for path in trust_paths] == [True, False, False], 10)
    harness.require_setup(first.returncode and is_half_delivered, "a promotion of node 1 only", harness.format_result(first))
    standby.kill_nodes()
    is_armed.clear()

    sys.argv[1] = current_binary
    running_ids = standby.node_ids if os.environ.get("CASE_CONTROL") else (2, 3)
    for node_id in running_ids:
        standby.start_nodes(node_id, flags=flags[node_id])
    harness.require_setup(harness.wait_until(lambda: all(standby.get_status(node_id).get("role") for node_id in running_ids), 20), "running nodes", None)
    second = harness.run_command(*arguments, "--confirm-never-served", check=False, kill_after=30)
    if not harness.wait_until(lambda: standby.send_request(2, "PUT", "/v1/kv/after", "1")[0] == 200, 5):
        return False, f"no write commits after {harness.format_result(second)}"
    if 1 not in running_ids:
        standby.start_nodes(1, flags=flags[1])
    has_one_genesis = all(json.loads(path.read_text()) == json.loads(trust_paths[0].read_text()) for path in trust_paths)
    has_write = harness.wait_until(lambda: standby.send_request(1, "GET", "/v1/kv/after?timeout=1s")[0] == 200, 15)
    return has_one_genesis and has_write, f"the nodes have one genesis: {has_one_genesis}; node 1 reads the write: {bool(has_write)}"


harness.run_case(check_behavior, "all nodes have the genesis of the first promotion")
