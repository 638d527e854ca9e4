#!/usr/bin/python3
"""An interrupted "standby promote --accept-loss" cannot be repeated while the one node that it promoted is down.

Input: The cluster is lost. The command's link to the standby fails at the step that makes the nodes members: the request reaches
node 1 only, and no response returns. A proxy times that cut, and alters nothing. Three seconds later node 1 is killed. The link
returns, and the operator repeats the command for nodes 2 and 3. CASE_CONTROL=1 kills node 1 at the cut, before it receives the request.

Expected: The repeated command completes the promotion, and nodes 2 and 3 commit a write.

Actual: It is refused with "already has the successor ...; a second one would split the clients", although that successor is this
standby's own, whose promotion nodes 2 and 3 have accepted. "standby cancel" is refused too.
"""
import contextlib
import os
import socket
import threading
import time

import harness


def start_proxy(port, upstream_port, should_forward, link):
    """Forwards each part of a request for which should_forward is true. A connection with a step gets no response while the link is cut."""
    listener = socket.create_server(("127.0.0.1", port))

    def copy_bytes(source, target, state, is_request):
        with contextlib.suppress(OSError):
            while content := source.recv(65536):
                state["has_step"] |= b"/v1/promotion/steps/" in content
                if state["has_step"] and (not should_forward(content) if is_request else link["is_cut"]):
                    break
                target.sendall(content)
        for connection in (source, target):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            client, state = listener.accept()[0], {"has_step": False}
            try:
                upstream = socket.create_connection(("127.0.0.1", upstream_port))
            except OSError:
                client.close()
                continue
            threading.Thread(target=copy_bytes, args=(client, upstream, state, True), daemon=True).start()
            threading.Thread(target=copy_bytes, args=(upstream, client, state, False), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def check_behavior():
    is_control = bool(os.environ.get("CASE_CONTROL"))
    cluster = harness.start_cluster(1, "--insecure")
    standby = harness.Cluster(3, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    link = {"is_cut": False, "is_armed": True}

    def create_filter(node_id):
        def should_forward(content):
            # The first commit of release 0.3.0 has no ballot, and makes a node a member.
            is_decision = b'"has_majority":true' in content or b'"salt_seed"' in content and b'"ballot"' not in content
            link["is_cut"] |= link["is_armed"] and is_decision
            return not link["is_cut"] or node_id == 1 and not is_control
        return should_forward

    for node_id in standby.node_ids:
        listen_port = harness.reserve_port()
        start_proxy(standby.client_ports[node_id], listen_port, create_filter(node_id), link)
        standby.start_nodes(node_id, flags=["--client-listen", f"127.0.0.1:{listen_port}"])
    standby.require_ready(*standby.node_ids)
    cluster.wait_until_signed()
    harness.require_setup(harness.wait_until(lambda: standby.send_request(2, "GET", "/v1/kv/marker")[0] == 200, 10), "the standby has the marker", None)
    cluster.kill_nodes()

    arguments = ["standby", "promote", standby.config_directory, "--succession-key", cluster.config_directory / "succession.key"]
    first = harness.run_command(*arguments, "--accept-loss", check=False, kill_after=10)
    harness.require_setup(first.returncode and link["is_cut"], "a promotion that fails at the cut", harness.format_result(first))
    time.sleep(3)
    harness.require_setup(("standby" in standby.get_status(1)) == is_control, "node 1 is a member, except in the control", standby.get_status(1))
    standby.kill_nodes(1)
    link.update(is_armed=False, is_cut=False)

    results = [harness.run_command(*arguments, "--accept-loss", check=False, kill_after=25) for _ in range(2)]
    if harness.wait_until(lambda: standby.send_request(2, "PUT", "/v1/kv/after", "1")[0] == 200, 5):
        return True, f"a write commits after {harness.format_result(results[0])}"
    cancellation = harness.run_command("standby", "cancel", *arguments[2:], "--without-cluster", check=False)
    return False, f"no write commits; the repeat gave {harness.format_result(results[1])}; cancel gave {cancellation.stderr[:200]!r}"


harness.run_case(check_behavior, "the repeated command completes the promotion")
