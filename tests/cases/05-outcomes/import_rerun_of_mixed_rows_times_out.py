"""Input: a JSON file of 2,000 rows, in which every second row has its own request ID, is imported over a link with round trips of 100 ms, and then again.
Expected: the second run skips the rows and exits with status 0, as with commit 1ef112a (docs/reference/import.md#running-it-again).
Actual: it sends two rows per request, and the whole batch shares one timeout of 30 s. Each run starts at the first row, so none ever finishes.

With CASE_CONTROL=1 no row has its own request ID."""
import contextlib
import json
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


def check_import():
    cluster = start_cluster(1)
    rows = [{"writes": [{"key": f"container/{number}", "value": "yard"}]} for number in range(2000)]
    for number in range(0 if os.environ.get("CASE_CONTROL") == "1" else 1000):
        rows[2 * number + 1].update(client_id="gate-17", request_number=number + 1)
    text = "".join(json.dumps(row) + "\n" for row in rows)
    flags = ["--endpoints", f"https://127.0.0.1:{start_delaying_proxy(cluster.client_ports[1], 0.05)}"]
    cluster.run_client("import", "-", *flags, input_text=text)
    results = [cluster.run_client("import", "-", *flags, input_text=text, check=False) for _ in range(2)]
    return results[-1].returncode == 0, f"exit statuses {[result.returncode for result in results]}; the last has {format_result(results[-1])}"


run_case(check_import, "the repeated import exits with status 0")
