"""Input: three nodes with a round trip of 20 ms. The admin of the prefix "yard/" enrolls terminals on 200 connections to each node. The cluster's admin revokes another principal through each node, and then runs "principal revoke" for it.
Expected: principals get equal shares of a contended resource, however many connections they have (docs/internals/admission.md), so the revocation commits.
Actual: changes of principals wait in one queue per node, in order of arrival. The revocation times out behind them.
With CASE_CONTROL=1 the same connections write keys."""
import asyncio
import contextlib
import hashlib
import itertools
import json
import os
import queue
import socket
import threading
import time

from harness import Cluster, create_tls_context, format_result, read_token_header, reserve_port, run_case

CONNECTION_COUNT = 200
DELAY_SECONDS = 0.01


def receive_segments(source, segments):
    with contextlib.suppress(OSError):
        while segment := source.recv(65536):
            segments.put((time.monotonic() + DELAY_SECONDS, segment))
    segments.put(None)


def send_segments(destination, segments):
    with contextlib.suppress(OSError):
        for due_time, segment in iter(segments.get, None):
            time.sleep(max(due_time - time.monotonic(), 0))
            destination.sendall(segment)
        destination.shutdown(socket.SHUT_RDWR)


def start_peer_proxy(cluster, peer_id):
    port = reserve_port()
    listener = socket.create_server(("127.0.0.1", port))

    def accept_connections():
        while True:
            inbound = listener.accept()[0]
            try:
                outbound = socket.create_connection(("127.0.0.1", cluster.peer_ports[peer_id]))
            except OSError:
                inbound.close()
                continue
            for source, destination in ((inbound, outbound), (outbound, inbound)):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                segments = queue.SimpleQueue()
                threading.Thread(target=receive_segments, args=(source, segments), daemon=True).start()
                threading.Thread(target=send_segments, args=(destination, segments), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return port


async def revoke_under_load(cluster, authorization):
    tls_context, numbers = create_tls_context(cluster.config_directory / "admin/ca.crt"), itertools.count()
    path = "/v1/kv/yard/" if os.environ.get("CASE_CONTROL") else "/v1/principals/"

    async def repeat_requests(reader, writer):
        while True:
            name = f"terminal-{next(numbers)}"
            body = json.dumps({"grants": [{"prefix": "yard/", "rights": ["read"]}], "credentials": [{"token_sha256": hashlib.sha256(name.encode()).hexdigest()}]})
            writer.write(f"PUT {path}{name}?timeout=60s HTTP/1.1\r\nHost: localhost\r\nAuthorization: {authorization}\r\n"
                         f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            header = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(header.split(b"Content-Length: ")[1].split()[0]))

    connections = [await asyncio.open_connection("127.0.0.1", port, ssl=tls_context) for port in cluster.client_ports.values() for _ in range(CONNECTION_COUNT)]
    tasks = [asyncio.create_task(repeat_requests(*connection)) for connection in connections]
    await asyncio.sleep(3)
    start_time = time.monotonic()
    statuses = [(await asyncio.to_thread(cluster.send_request, node_id, "DELETE", f"/v1/principals/gate-{node_id}"))[0] for node_id in cluster.node_ids]
    result = await asyncio.to_thread(cluster.run_client, "principal", "revoke", "yard-admin", check=False)
    for task in tasks:
        task.cancel()
    return result.returncode == 0 and set(statuses) == {200}, f"statuses {statuses}; {format_result(result)} after {time.monotonic() - start_time:.1f} s, beside {next(numbers)} requests"


def check_behavior():
    cluster = Cluster(3)
    proxy_ports = {node_id: start_peer_proxy(cluster, node_id) for node_id in cluster.node_ids}
    for node_id in cluster.node_ids:
        cluster.start_nodes(node_id, flags=[f"--peer-route={peer_id}=127.0.0.1:{port}" for peer_id, port in proxy_ports.items() if peer_id != node_id])
    cluster.require_ready(*cluster.node_ids)
    for node_id in cluster.node_ids:
        cluster.add_principal(f"gate-{node_id}", "read:gate/")
    return asyncio.run(revoke_under_load(cluster, read_token_header(cluster.add_principal("yard-admin", "admin,write:yard/"))["Authorization"]))


run_case(check_behavior, "the revocation commits within the command's default timeout")
