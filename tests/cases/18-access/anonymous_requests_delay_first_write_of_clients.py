#!/usr/bin/env python3
"""About 160 requests a second without a credential delay the first write of every client by 5 s.

Input: one node. 2,000 connections without a credential each send GET /healthz with a body of 8 KB, wait for the response and a second, and repeat that.
Each such request counts 32 units, so the node answers about 160 a second. Then "ledgerkv put" runs three times with the admin's token.
With CASE_CONTROL=1 the 2,000 connections are open but idle.
Expected: each put succeeds within 3 s, since callers without a credential have only their own share (docs/internals/admission.md).
Actual: each put takes 5 s, until its first attempt times out. A client first probes /healthz, which authenticates no connection, so its write waits behind all 2,000."""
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
    cluster = harness.start_cluster(1)
    cluster.put_value("before", "1")
    threading.Thread(target=lambda: asyncio.run(run_callers(cluster.client_ports[1])), daemon=True).start()
    harness.require_setup(harness.wait_until(lambda: counts["connections"], 40), f"{CONNECTION_COUNT} connections", counts)
    time.sleep(3)
    results, first_count, first_time = [], counts["responses"], time.monotonic()
    for index in range(3):
        start_time = time.monotonic()
        result = cluster.run_client("put", f"key/{index}", "1", check=False)
        results.append((result.returncode, round(time.monotonic() - start_time, 2)))
    rate = (counts["responses"] - first_count) / (time.monotonic() - first_time)
    start_time = time.monotonic()
    cluster.put_value("without-probe", "1")
    return all(status == 0 and seconds < 3 for status, seconds in results), (
        f"(exit status, seconds) {results} beside {rate:.0f} anonymous requests a second; "
        f"a write without a probe takes {time.monotonic() - start_time:.2f} s")


harness.run_case(check_behavior, "each put succeeds within 3 s")
