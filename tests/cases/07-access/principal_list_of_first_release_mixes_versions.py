"""Input: one node of 0.1.0 with over 10,000 principals. For 4 s a client adds "a-N" and then "z-N", while the admin runs "principal list".
Expected: every list shows one version, so it has no "z-N" without "a-N".
Actual: the pages of 0.1.0 have no changed_at, and the client took them for one version.
With CASE_CONTROL=1 the changes end before the lists. The case needs LEDGERKV_TEST_OLD_BINARY."""
import hashlib
import http.client
import itertools
import json
import os
import sys
import threading
import time

from harness import create_tls_context, read_token_header, require_setup, run_case, start_cluster


def check_behavior():
    new_binary, old_binary = sys.argv[1], os.environ.get("LEDGERKV_TEST_OLD_BINARY")
    require_setup(old_binary, "the path of release 0.1.0 in LEDGERKV_TEST_OLD_BINARY", old_binary)
    sys.argv[1] = old_binary
    cluster = start_cluster(1)
    sys.argv[1] = new_binary
    headers = {**read_token_header(cluster.config_directory / "admin"), "Content-Type": "application/json"}
    connection = http.client.HTTPSConnection("127.0.0.1", cluster.client_ports[1], context=create_tls_context(cluster.config_directory / "admin/ca.crt"))

    def add_principal(name):
        body = {"grants": [{"prefix": "yard/", "rights": ["read"]}], "credentials": [{"token_sha256": hashlib.sha256(name.encode()).hexdigest()}]}
        connection.request("PUT", f"/v1/principals/{name}", json.dumps(body), headers)
        connection.getresponse().read()

    def add_pairs(stop_time):
        for index in itertools.takewhile(lambda _: time.monotonic() < stop_time, itertools.count()):
            add_principal(f"a-{index}")
            add_principal(f"z-{index}")

    for index in range(10_010):
        add_principal(f"terminal-{index}")
    writer = threading.Thread(target=add_pairs, args=(time.monotonic() + 4,), daemon=True)
    writer.start()
    if os.environ.get("CASE_CONTROL"):
        writer.join()
    for _ in range(3):
        names = {line.split()[0] for line in cluster.run_client("principal", "list", "--timeout=30s").stdout.splitlines()}
        if unpaired := [name for name in names if name.startswith("z-") and "a" + name[1:] not in names]:
            break
    return len(names) > 10_010 and not unpaired, f"{len(names)} lines, {len(unpaired)} of them z-N without a-N"


run_case(check_behavior, "each list shows one version")
