"""Input: one node with a limit of 4,096 open files, and 1,800,000 writes after version V. The principal "reports" runs two scans as of V, which take several pages of indexing, with 50 ms between pages.
Meanwhile 200 terminals, each its own principal, read only the first of two keys as of a recent version in turn, with limit=1, over four connections.
Expected: the scans of "reports" end (docs/internals/admission.md), since the terminals never continue theirs.
Actual: a page with has_more leaves an unfinished session, and those fill the table, one per principal. "reports" has the most, so its sessions are evicted between their pages and start again.
With CASE_CONTROL=1 the terminals read both keys."""
import http.client
import itertools
import os
import resource
import threading
import time
import urllib.parse

from harness import create_tls_context, read_token_header, require_setup, run_case, start_cluster

SCAN_TIMEOUT_SECONDS = 20
SCAN_COUNT = 2
PAGE_DELAY_SECONDS = 0.05
TERMINAL_COUNT = 200
CONNECTION_COUNT = 4
PAGE_LIMIT = 10 if os.environ.get("CASE_CONTROL") else 1


def check_behavior():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    cluster, stop_event = start_cluster(1), threading.Event()
    reports_header = read_token_header(cluster.add_principal("reports", "read"))
    tokens = []
    for index in range(TERMINAL_COUNT):
        tokens.append((cluster.add_principal(f"terminal-{index}", "read:terminal/") / "token").read_text().strip())
    for index in range(SCAN_COUNT):
        cluster.import_rows(f"gate-{index}", 10)
    as_of = cluster.put_value("marker", "1")
    for value_bytes in range(101, 131):
        cluster.import_rows("yard", 60_000, value_bytes)
    recent_id = cluster.commit_writes([{"key": f"terminal/{index}/{name}", "value": "1"} for index in range(TERMINAL_COUNT) for name in "ab"])
    tls_context, terminal_statuses, results = create_tls_context(cluster.config_directory / "admin/ca.crt"), [], {}

    def read_terminal_pages(first_index):
        connection = http.client.HTTPSConnection("127.0.0.1", cluster.client_ports[1], context=tls_context)
        for index in itertools.cycle(range(first_index, TERMINAL_COUNT, CONNECTION_COUNT)):
            if stop_event.wait(0.01):
                return
            connection.request("GET", f"/v1/kv?prefix=terminal/{index}/&as_of={recent_id}&limit={PAGE_LIMIT}", headers={"Authorization": "Bearer " + tokens[index]})
            response = connection.getresponse()
            response.read()
            terminal_statuses.append(response.status)

    def scan_prefix(prefix):
        page, page_count, item_count, started_at = {"has_more": True, "next_start_after": ""}, 0, 0, time.monotonic()
        while page["has_more"] and time.monotonic() < started_at + SCAN_TIMEOUT_SECONDS:
            target = f"/v1/kv?prefix={prefix}&as_of={as_of}&start_after={urllib.parse.quote(page['next_start_after'])}"
            status, content = cluster.send_request(1, "GET", target, headers=reports_header)
            if status == 200:
                page, page_count, item_count = content, page_count + 1, item_count + len(content["items"])
            time.sleep(PAGE_DELAY_SECONDS)
        results[prefix] = {"items": item_count, "pages": page_count, "seconds": round(time.monotonic() - started_at, 1)}

    terminals = [threading.Thread(target=read_terminal_pages, args=(index,), daemon=True) for index in range(CONNECTION_COUNT)]
    scans = [threading.Thread(target=scan_prefix, args=(f"gate-{index}/",), daemon=True) for index in range(SCAN_COUNT)]
    for thread in terminals:
        thread.start()
    time.sleep(2)
    for thread in scans:
        thread.start()
        time.sleep(0.5)
    for thread in scans:
        thread.join()
    stop_event.set()
    for thread in terminals:
        thread.join()
    require_setup(set(terminal_statuses) == {200}, "status 200 for every page of a terminal", set(terminal_statuses))
    return all(result["items"] == 10 for result in results.values()), f"{results}, beside {len(terminal_statuses)} pages of terminals"


run_case(check_behavior, "each scan of reports returns its 10 keys")
