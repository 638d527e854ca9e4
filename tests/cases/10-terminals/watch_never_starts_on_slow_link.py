"""Input: a client reaches three healthy nodes over links with round trips of 700 ms, as by satellite. It runs "get" and "watch" with --timeout=2s.
Expected: both work, as with commit 1ef112a: a handshake and a request take 1.4 s.
Actual: the watch always times out. It gives each node a third of the timeout, and cancels that attempt before it tries the next.

With CASE_CONTROL=1 the round trip is 100 ms."""
import contextlib
import os
import queue
import socket
import threading
import time

from harness import format_result, reserve_port, run_case, start_cluster


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def start_delaying_proxy(upstream_port, delay_seconds):
    def receive_segments(source, segments):
        with contextlib.suppress(OSError):
            while segment := source.recv(65536):
                segments.put((time.monotonic() + delay_seconds, segment))
        segments.put((0, b""))

    def send_segments(segments, destination):
        with contextlib.suppress(OSError):
            while (item := segments.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                destination.sendall(item[1])
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections(listener):
        while True:
            inbound, outbound = listener.accept()[0], socket.create_connection(("127.0.0.1", upstream_port))
            for source, destination in ((inbound, outbound), (outbound, inbound)):
                segments = queue.Queue()
                start_thread(receive_segments, source, segments)
                start_thread(send_segments, segments, destination)

    port = reserve_port()
    start_thread(accept_connections, socket.create_server(("127.0.0.1", port)))
    return port


def check_watch():
    cluster, delay_seconds = start_cluster(3), 0.05 if os.environ.get("CASE_CONTROL") == "1" else 0.35
    after = cluster.put_value("marker", "1")
    cluster.put_value("container/1", "yard")
    endpoints = ",".join(f"https://127.0.0.1:{start_delaying_proxy(port, delay_seconds)}" for port in cluster.client_ports.values())
    flags = ["--endpoints", endpoints, "--timeout=2s"]
    cluster.run_client("get", "marker", *flags)
    results = [cluster.run_client("watch", "container/", "--after", after, *flags, check=False, kill_after=4) for _ in range(3)]
    start_count = sum("yard" in result.stdout for result in results)
    return start_count > 0, f"get works, and {start_count} of 3 watches deliver the event; the last has {format_result(results[-1])}"


run_case(check_watch, "the watch delivers its event")
