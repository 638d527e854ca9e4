"""Input: one principal holds 200 watches that have 150 header fields. Then connections without a credential
do so with incomplete headers. Each time, the admin sends writes with 150 fields, as through a proxy that adds many.
Expected: the writes commit.
Actual: such requests need one of 64 units of a resource without shares, so each write gets 429 for as long as the holders stay.

With CASE_CONTROL=1 there is one holder."""
import os
import re
import socket

from harness import create_tls_context, read_token_header, require_setup, run_case, start_cluster, wait_until

FIELDS = {f"X-Field-{index}": "1" for index in range(150)}


def count_connections(cluster):
    return int(re.search(r"^ledgerkv_http_connections (\d+)", cluster.send_request(1, "GET", "/metrics")[1]["text"], re.MULTILINE)[1])


def check_other_principal():
    cluster, statuses = start_cluster(1), {}
    credentials = cluster.add_principal("monitor", "read:monitor/")
    context, holder_count = create_tls_context(credentials / "ca.crt"), 1 if os.environ.get("CASE_CONTROL") else 200
    for name, fields, header_end in (("watches", {**FIELDS, **read_token_header(credentials)}, "\r\n"), ("incomplete headers", FIELDS, "")):
        header = "GET /v1/watch?prefix=monitor/ HTTP/1.1\r\nHost: localhost\r\n" + "".join(f"{field}: {value}\r\n" for field, value in fields.items())
        holders = [context.wrap_socket(socket.create_connection(("127.0.0.1", cluster.client_ports[1])), server_hostname="127.0.0.1") for _ in range(holder_count)]
        for holder in holders:
            holder.sendall((header + header_end).encode())
        require_setup(wait_until(lambda: count_connections(cluster) > holder_count, 20), f"{holder_count} connections are held by {name}", count_connections(cluster))
        headers = {**FIELDS, **read_token_header(cluster.config_directory / "admin")}
        statuses[name] = [cluster.send_request(1, "PUT", "/v1/kv/container", "held by A", headers)[0] for _ in range(5)]
        for holder in holders:
            holder.close()
        require_setup(wait_until(lambda: count_connections(cluster) < 10, 20), "the connections are closed", count_connections(cluster))
    return all(set(values) == {200} for values in statuses.values()), f"the admin's writes got {statuses}"


run_case(check_other_principal, "another principal can send a large header while others hold many")
