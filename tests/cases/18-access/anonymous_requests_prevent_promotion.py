#!/usr/bin/env python3
"""About 160 requests a second without a credential keep a standby from being promoted.

Input: a cluster and its standby, with one node each. 2,000 connections without a credential each send the standby GET /healthz with a body of 8 KB,
wait for the response and a second, and repeat that. "standby promote" runs while a client writes to the cluster.
With CASE_CONTROL=1 the 2,000 connections are open but idle.
Expected: the switch completes, as with release 0.3.0, where it takes half a second.
Actual: the command fences the cluster, its step hold times out in the queue of the anonymous callers, and nothing is promoted."""
import asyncio
import os
import resource
import threading
import time

import harness

CONNECTION_COUNT = 2000
BODY_BYTES = 8000
REQUEST = f"GET /healthz HTTP/1.1\r\nHost: localhost\r\nContent-Length: {BODY_BYTES}\r\n\r\n".encode() + bytes(BODY_BYTES)
counts = {"connections": 0, "responses": 0}


async def send_requests(reader, writer):
    while True:
        writer.write(REQUEST)
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
        counts["responses"] += 1
        await asyncio.sleep(1)


async def run_callers(port):
    context, connections = harness.create_tls_context(None), []
    while len(connections) < CONNECTION_COUNT:
        connections += await asyncio.gather(*(asyncio.open_connection("127.0.0.1", port, ssl=context) for _ in range(20)))
    counts["connections"] = len(connections)
    if os.environ.get("CASE_CONTROL") != "1":
        await asyncio.gather(*(send_requests(*connection) for connection in connections), return_exceptions=True)
    await asyncio.sleep(harness.CASE_TIMEOUT_SECONDS)


def check_behavior():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster, standby = harness.start_cluster(1), harness.Cluster(1)
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    threading.Thread(target=lambda: asyncio.run(run_callers(standby.client_ports[1])), daemon=True).start()
    harness.require_setup(harness.wait_until(lambda: counts["connections"], 40), f"{CONNECTION_COUNT} connections", counts)
    time.sleep(3)
    commit_times, finished = [time.monotonic()], threading.Event()

    def write_values():
        while not finished.is_set():
            if cluster.send_request(1, "POST", "/v1/transactions?timeout=1s", {"writes": [{"key": "load", "value": "1"}]})[0] == 200:
                commit_times.append(time.monotonic())
            time.sleep(0.1)

    threading.Thread(target=write_values, daemon=True).start()
    result = harness.run_command("standby", "promote", standby.config_directory, "--succession-key", cluster.config_directory / "succession.key",
                                 "--credentials", cluster.config_directory / "admin", check=False, kill_after=70)
    finished.set()
    times = [*commit_times, time.monotonic()]
    pause_seconds = max(later - earlier for earlier, later in zip(times, times[1:]))
    return result.returncode == 0, f"{harness.format_result(result)} after {times[-1] - times[0]:.1f} s; the cluster committed nothing for {pause_seconds:.1f} s"


harness.run_case(check_behavior, "the standby is promoted")
