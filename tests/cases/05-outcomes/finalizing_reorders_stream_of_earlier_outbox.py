"""Input: outboxes of 0.2.0 send their batches as streams to an upgraded node, while the upgrade is finalized.
Expected: no line commits after an earlier line of its stream was left undecided, since an outbox's entries execute in order.
Actual: if the node applies the upgrade between two lines of one group, the leader answers the first, unconverted lines with unavailable
and commits the later ones. The outbox then sends the first lines again, and they execute last.

This is a race, so the case tries several clusters. Each stream has 400 lines, which widens the race; CASE_LINE_COUNT=32 gives a real batch.
CASE_CONTROL=1 finalizes before the streams start. The case needs LEDGERKV_TEST_PREVIOUS_BINARY."""
import http.client
import itertools
import json
import os
import random
import secrets
import shutil
import sys
import time

from harness import Cluster, require_setup, run_case, start_cluster, wait_until

LINE_COUNT, STREAM_COUNT, SEARCH_SECONDS = int(os.environ.get("CASE_LINE_COUNT", 400)), 200, 80


def finalize_beside_streams(cluster: Cluster) -> list[tuple[str, int]]:
    """Returns the runs of equal answers in the first stream that commits a line after an undecided one, or an empty list."""
    tag, number = "@" + cluster.get_ledger_id()[:8], time.time_ns() // 1_000_000 << 20
    template = "".join(f'{{"client_id":"OPENING.{index % 32}{tag}","request_number":{number + index},"writes":[{{"key":"key","add":1}}]}}\n' for index in range(LINE_COUNT))
    bodies = [template.replace("OPENING", secrets.token_hex(10)).encode() for _ in range(STREAM_COUNT)]
    finalizing, *connections = (http.client.HTTPConnection("127.0.0.1", cluster.client_ports[1], timeout=15) for _ in range(STREAM_COUNT + 1))
    for connection in connections:
        connection.connect()
    require_setup(wait_until(lambda: cluster.get_status()["upgrade"] == "finalize_pending", 10), "a pending finalize step", cluster.get_status())
    finalizing.request("PUT", "/v1/cluster-version", json.dumps({"cluster_version": 3}), {"Content-Type": "application/json"})
    time.sleep(0.5 if os.environ.get("CASE_CONTROL") else random.uniform(0, 0.008))
    for connection, body in zip(connections, bodies):
        connection.request("POST", "/v1/transactions/stream", body, {"Content-Type": "application/x-ndjson", "Ledger-Batch-Tag": tag})
    require_setup((status := finalizing.getresponse().status) == 200, "status 200 for the finalize step", status)
    for connection in connections:
        text = connection.getresponse().read().decode()
        if 0 <= text.find('"unavailable"') < text.rfind('"committed"'):
            answers = (line.get("status") or line["error"]["code"] for line in map(json.loads, text.splitlines()))
            return [(answer, len(list(run))) for answer, run in itertools.groupby(answers)]
    return []


def check_order() -> tuple[bool, str]:
    current_binary, previous_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_PREVIOUS_BINARY", "")
    require_setup(previous_binary, "LEDGERKV_TEST_PREVIOUS_BINARY", "it is unset")
    deadline, cluster_count = time.monotonic() + SEARCH_SECONDS, 0
    while time.monotonic() < deadline:
        cluster_count, sys.argv[1] = cluster_count + 1, previous_binary
        cluster = start_cluster(1, "--insecure")
        cluster.stop_nodes()
        sys.argv[1] = current_binary
        cluster.start_all_nodes()
        if runs := finalize_beside_streams(cluster):
            return False, f"in cluster {cluster_count}, the lines of one stream get {runs}"
        cluster.kill_nodes()
        shutil.rmtree(cluster.directory)
    return True, f"no reordering in {cluster_count} clusters"


run_case(check_order, "no line commits after an undecided one")
