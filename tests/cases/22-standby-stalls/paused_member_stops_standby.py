#!/usr/bin/python3
"""One paused member stops a standby for 10 s, although the other two serve.

Input: Three members commit a write every 20 ms, and a standby follows member 2. That member is paused with SIGSTOP just as the standby asks it for records.
A TCP proxy in front of member 2 only chooses that instant. CASE_CONTROL=1 pauses it as the standby asks for the position instead.

Expected: The standby moves to another member, and stays ready (STANDBY-2).

Actual: It waits 10 s for the response. It is not ready and refuses every default read from the fifth second on.
"""
import os
import signal
import socket
import threading
import time

import harness

SOURCE_ID = 2
TRIGGER_PATH = b"/v1/backup/position" if os.environ.get("CASE_CONTROL") else b"/v1/backup/records"


def start_daemon(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def start_tcp_proxy(port, target_port, inspect_request):
    def copy_bytes(source, destination, inspect):
        try:
            while data := source.recv(65536):
                inspect(data)
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            destination.close()

    def accept_connections(listener):
        while True:
            inbound, outbound = listener.accept()[0], socket.socket()
            if outbound.connect_ex(("127.0.0.1", target_port)) != 0:
                inbound.close()
                continue
            start_daemon(copy_bytes, inbound, outbound, inspect_request)
            start_daemon(copy_bytes, outbound, inbound, len)

    start_daemon(accept_connections, socket.create_server(("127.0.0.1", port)))


def check_behavior():
    cluster, listen_port = harness.Cluster(3, "--insecure"), harness.reserve_port()
    is_armed, is_paused, commit_times = threading.Event(), threading.Event(), []

    def pause_source(data):
        if is_armed.is_set() and not is_paused.is_set() and TRIGGER_PATH in data:
            cluster.processes[SOURCE_ID].send_signal(signal.SIGSTOP)
            is_paused.set()
            time.sleep(0.05)

    def write_keys():
        while True:
            if cluster.send_request(1, "PUT", "/v1/kv/key?timeout=1s", "value")[0] == 200:
                commit_times.append(time.monotonic())
            time.sleep(0.02)

    start_tcp_proxy(cluster.client_ports[SOURCE_ID], listen_port, pause_source)
    cluster.start_nodes(1, 3)
    cluster.start_nodes(SOURCE_ID, flags=["--client-listen", f"127.0.0.1:{listen_port}"])
    cluster.require_ready(1, 2, 3)
    standby = harness.Cluster(1, "--insecure")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    start_daemon(write_keys)
    time.sleep(2)
    is_armed.set()
    harness.require_setup(is_paused.wait(5), f"a request of the standby to member {SOURCE_ID}", "none")
    start_time, statuses = time.monotonic(), []
    while time.monotonic() < start_time + 13:
        statuses.append(standby.get_status())
        time.sleep(0.1)
    commit_count = sum(start_time + 2 < commit_time < start_time + 5 for commit_time in commit_times)
    harness.require_setup(commit_count > 10, "commits during the pause", commit_count)
    unready_count = sum(not status["ready"] for status in statuses)
    return unready_count == 0, f"not ready in {unready_count} of {len(statuses)} samples, with a lag of up to {max(status['standby']['lag_seconds'] for status in statuses):.1f} s"


harness.run_case(check_behavior, "the standby stays ready while one of three members is paused")
