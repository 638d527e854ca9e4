"""Input: one node with a limit of 4,096 open files, and 60,000 keys which were overwritten after version V. The principal "reports" repeats scans with as_of=V on 200 connections, each for its own prefix.
The principal "gate" scans its 10 keys as of V, 40 times. Every page after the first of an ordinary scan is such a request.
Expected: principals get equal shares of a contended resource, however many connections they have (docs/internals/admission.md), so each scan of "gate" succeeds.
Actual: a scan takes one of the node's 64 sessions before it waits for a worker. "reports" holds all of them, and "gate" gets 503.
With CASE_CONTROL=1 "reports" has 40 connections."""
import collections
import http.client
import os
import resource
import threading
import time

from harness import create_tls_context, format_result, read_token_header, run_case, run_command, start_cluster

SCAN_COUNT = 40


def check_behavior():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    cluster, stop_event = start_cluster(1), threading.Event()
    reports_header, gate_directory = read_token_header(cluster.add_principal("reports", "read:yard/")), cluster.add_principal("gate", "read:gate/")
    cluster.import_rows("gate", 2000)
    cluster.import_rows("yard", 60_000)
    as_of = cluster.put_value("marker", "1")
    for value_bytes in range(101, 106):
        cluster.import_rows("yard", 60_000, value_bytes)
    tls_context = create_tls_context(cluster.config_directory / "admin/ca.crt")

    def repeat_scans(index):
        connection = http.client.HTTPSConnection("127.0.0.1", cluster.client_ports[1], context=tls_context)
        while not stop_event.is_set():
            try:
                connection.request("GET", f"/v1/kv?prefix=yard/{index % 6000:04}&as_of={as_of}&limit=10", headers=reports_header)
                response = connection.getresponse()
                response.read()
            except (OSError, http.client.HTTPException):
                return
            if response.status == 200:
                index += 200
            else:
                time.sleep(0.05)

    for index in range(40 if os.environ.get("CASE_CONTROL") else 200):
        threading.Thread(target=repeat_scans, args=(index,), daemon=True).start()
    time.sleep(2)
    statuses, recent_id = collections.Counter(), cluster.put_value("marker", "2")
    for index in range(SCAN_COUNT):
        status, content = cluster.send_request(1, "GET", f"/v1/kv?prefix=gate/{index:04}&as_of={recent_id}", headers=read_token_header(gate_directory))
        statuses[status, content.get("error", {}).get("message")] += 1
    result = format_result(run_command("scan", "gate/", "--credentials", gate_directory, check=False))
    stop_event.set()
    return statuses[200, None] == SCAN_COUNT, f"responses to gate: {dict(statuses)}; ledgerkv scan: {result}"


run_case(check_behavior, "the scans of one principal do not exclude those of another")
