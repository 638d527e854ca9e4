"""Shared code of the cases on record times: peer links with a delay for each direction, and the measurement of a record's time."""
import collections
import contextlib
import datetime
import math
import os
import queue
import socket
import sys
import threading
import time
import typing

import harness
from slow_clock_backdates_records_clock import set_clock_offset

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
FUTURE_OFFSET_SECONDS = 45 * 86400
TOLERANCE_SECONDS = 0.25


class RecordTiming(typing.NamedTuple):
    """The seconds from a request to its record's time and to a moment after the commit, and the record's time bound."""
    offset_seconds: float
    elapsed_seconds: float
    bound_seconds: float

    def is_within_bound(self) -> bool:
        return -self.bound_seconds <= self.offset_seconds <= self.elapsed_seconds + TOLERANCE_SECONDS


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


class DelayedCluster(harness.Cluster):
    """An insecure cluster whose peer connections pass through proxies, which keep the order of the bytes."""

    def __init__(self, node_count):
        super().__init__(node_count, "--insecure")
        # Both are in seconds, by (sender_id, receiver_id). A link with a burst interval delivers only at multiples of it.
        self.link_delays, self.burst_intervals = collections.defaultdict(float), collections.defaultdict(float)
        self.route_flags = {node_id: [self.start_peer_proxy(node_id, peer_id) for peer_id in self.node_ids if peer_id != node_id] for node_id in self.node_ids}

    def copy_bytes(self, source, destination, link):
        segments = queue.SimpleQueue()

        def send_segments():
            with contextlib.suppress(OSError):
                for due_time, segment in iter(segments.get, None):
                    time.sleep(max(due_time - time.monotonic(), 0))
                    destination.sendall(segment)
            for connection in (source, destination):
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)

        start_thread(send_segments)
        with contextlib.suppress(OSError):
            while segment := source.recv(65536):
                due_time, interval = time.monotonic() + self.link_delays[link], self.burst_intervals[link]
                segments.put((math.ceil(due_time / interval) * interval if interval else due_time, segment))
        segments.put(None)

    def start_peer_proxy(self, node_id, peer_id):
        port = harness.reserve_port()
        listener = socket.create_server(("127.0.0.1", port))

        def accept_connections():
            while True:
                inbound = listener.accept()[0]
                try:
                    outbound = socket.create_connection(("127.0.0.1", self.peer_ports[peer_id]))
                except OSError:
                    inbound.close()
                    continue
                for source, destination, link in ((inbound, outbound, (node_id, peer_id)), (outbound, inbound, (peer_id, node_id))):
                    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    start_thread(self.copy_bytes, source, destination, link)

        start_thread(accept_connections)
        return f"--peer-route={peer_id}=127.0.0.1:{port}"

    def start_nodes(self, *node_ids, offset_seconds=0):
        for node_id in node_ids:
            super().start_nodes(node_id, flags=self.route_flags[node_id])
            if offset_seconds:
                self.set_clock_offset(node_id, offset_seconds)

    def set_clock_offset(self, node_id, offset_seconds):
        set_clock_offset(self.processes[node_id].pid, offset_seconds)

    def require_leader(self, node_id):
        is_leader = harness.wait_until(lambda: self.get_status(node_id).get("role") == "leader", 20)
        harness.require_setup(is_leader, f"node {node_id} leads within 20 s", self.read_diagnostics(node_id)[-400:])

    def transfer_leadership(self, node_id):
        harness.run_command("member", "transfer-leader", node_id, *self.get_endpoint_flags(*self.processes))
        self.require_leader(node_id)

    def measure_record_offset(self, node_id=1):
        """Commits a write. Returns the seconds by which its time precedes the request (negative) or follows the response, or 0."""
        sent_at = time.time()
        status, content = self.send_request(node_id, "PUT", "/v1/kv/probe", "1")
        received_at = time.time()
        harness.require_setup(status == 200, "status 200 for a write", f"{status} {content}")
        status, content = self.send_request(node_id, "GET", "/v1/history/probe?limit=1")
        harness.require_setup(status == 200, "status 200 for a history", f"{status} {content}")
        record_time = datetime.datetime.fromisoformat(content["items"][0]["time"]).timestamp()
        return record_time - min(max(record_time, sent_at), received_at)

    def list_record_timings(self, key: str, sent_at: float) -> list[RecordTiming]:
        """Returns one timing if the only write of key has committed, and otherwise none."""
        items = self.send_request(1, "GET", f"/v1/history/{key}")[1].get("items") or []
        return [RecordTiming(datetime.datetime.fromisoformat(item["time"]).timestamp() - sent_at, time.time() - sent_at,
                             item.get("time_bound_ms", 1000 * TOLERANCE_SECONDS) / 1000) for item in items]

    def write_until_bound_is_narrow(self, prefix: str) -> list[RecordTiming]:
        """Writes through node 1 until a record has the usual bound, for at most 20 s. Returns the timings of all those records."""
        timings: list[RecordTiming] = []

        def has_narrow_record() -> bool:
            sent_at = time.time()
            self.send_request(1, "PUT", f"/v1/kv/{prefix}/{sent_at}", "1")
            timings.extend(self.list_record_timings(f"{prefix}/{sent_at}", sent_at))
            return bool(timings) and timings[-1].bound_seconds == TOLERANCE_SECONDS

        harness.wait_until(has_narrow_record, 20, 0.25)
        return timings


def check_record_timings(trials: list[tuple[list[RecordTiming], list[RecordTiming]]], max_backdating_seconds: float) -> tuple[bool, str]:
    """Each trial has the timings of the writes during its pauses, and those of write_until_bound_is_narrow after them.

    max_backdating_seconds limits how far a record's time precedes its request, whatever its time bound is."""
    harness.require_setup(any(paused for paused, _ in trials), "a committed write during a pause", "none")
    is_passed = all(later and later[-1].bound_seconds == TOLERANCE_SECONDS and all(timing.is_within_bound() for timing in paused + later) for paused, later in trials)
    is_passed = is_passed and all(timing.offset_seconds > -max_backdating_seconds for paused, later in trials for timing in paused + later)
    summary = [[[(round(timing.offset_seconds, 2), timing.bound_seconds) for timing in timings] for timings in trial] for trial in trials]
    return is_passed, f"the seconds from each request to its record's time, with its bound, during and after the pauses of each trial are {summary}"


def start_cluster(node_count):
    """Returns a ready DelayedCluster whose leader is node 1."""
    cluster = DelayedCluster(node_count)
    cluster.start_all_nodes()
    cluster.transfer_leadership(1)
    cluster.wait_until_signed()
    return cluster
