"""Input: one node with a limit of 4,096 open files, and 600,000 writes after version V. The principal "reports" repeats scans with as_of=V on 200 connections, each for its own prefix.
The principal "gate" scans its 10 keys as of V, which takes several pages of indexing.
Expected: principals get equal shares of a contended resource, however many connections they have (docs/internals/admission.md), so the scan of "gate" ends.
Actual: after each page, the session of "gate" is the only idle one, and "reports" evicts it. Each page starts the index again, and is empty.
With CASE_CONTROL=1 "reports" has 20 connections."""
import http.client
import os
import resource
import threading
import time
import urllib.parse

from harness import create_tls_context, read_token_header, run_case, start_cluster

SCAN_TIMEOUT_SECONDS = 30


def check_behavior():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    cluster, stop_event = start_cluster(1), threading.Event()
    reports_header, gate_header = (read_token_header(cluster.add_principal(name, grant)) for name, grant in (("reports", "read:yard/"), ("gate", "read:gate/")))
    cluster.import_rows("gate", 10)
    as_of = cluster.put_value("marker", "1")
    for value_bytes in range(101, 111):
        cluster.import_rows("yard", 60_000, value_bytes)
    tls_context = create_tls_context(cluster.config_directory / "admin/ca.crt")

    def repeat_scans(index):
        connection = http.client.HTTPSConnection("127.0.0.1", cluster.client_ports[1], context=tls_context)
        while not stop_event.is_set():
            try:
                connection.request("GET", f"/v1/kv?prefix=yard/{index % 6000:04}&as_of={as_of}&limit=10", headers=reports_header)
                connection.getresponse().read()
            except (OSError, http.client.HTTPException):
                return
            index += 200

    for index in range(20 if os.environ.get("CASE_CONTROL") else 200):
        threading.Thread(target=repeat_scans, args=(index,), daemon=True).start()
    time.sleep(2)
    page, page_count, item_count, started_at = {"has_more": True, "next_start_after": ""}, 0, 0, time.monotonic()
    while page["has_more"] and time.monotonic() < started_at + SCAN_TIMEOUT_SECONDS:
        target = f"/v1/kv?prefix=gate/&as_of={as_of}&start_after={urllib.parse.quote(page['next_start_after'])}"
        status, content = cluster.send_request(1, "GET", target, headers=gate_header)
        if status == 200:
            page, page_count, item_count = content, page_count + 1, item_count + len(content["items"])
    stop_event.set()
    return item_count == 10, f"gate read {item_count} of 10 keys in {page_count} pages and {time.monotonic() - started_at:.1f} s"


run_case(check_behavior, "the scan of gate ends")
