"""Input: one node with over 10,000 principals, and a client that keeps adding more. The admin runs "principal list".
Expected: the command lists the principals.
Actual: the list needs two pages of one version, and starts again after every change between them, until its timeout.
With CASE_CONTROL=1 the changes end before the list."""
import hashlib
import http.client
import itertools
import json
import os
import threading

from harness import create_tls_context, read_token_header, run_case, start_cluster

PRINCIPAL_COUNT = 10_010


def check_behavior():
    cluster, filled_event, stop_event = start_cluster(1), threading.Event(), threading.Event()
    headers = {**read_token_header(cluster.config_directory / "admin"), "Content-Type": "application/json"}
    connection = http.client.HTTPSConnection("127.0.0.1", cluster.client_ports[1], context=create_tls_context(cluster.config_directory / "admin/ca.crt"))

    def add_principals():
        for index in range(PRINCIPAL_COUNT + 1) if os.environ.get("CASE_CONTROL") else itertools.count():
            name = f"terminal-{index}"
            body = {"grants": [{"prefix": "yard/", "rights": ["read"]}], "credentials": [{"token_sha256": hashlib.sha256(name.encode()).hexdigest()}]}
            connection.request("PUT", f"/v1/principals/{name}", json.dumps(body), headers)
            connection.getresponse().read()
            if index == PRINCIPAL_COUNT:
                filled_event.set()
            if stop_event.is_set():
                return

    writer = threading.Thread(target=add_principals, daemon=True)
    writer.start()
    filled_event.wait()
    result = cluster.run_client("principal", "list", check=False)
    stop_event.set()
    writer.join()
    line_count = len(result.stdout.splitlines())
    return result.returncode == 0 and line_count > PRINCIPAL_COUNT, f"exit status {result.returncode}, {line_count} lines, {result.stderr!r}"


run_case(check_behavior, "the command lists the principals")
