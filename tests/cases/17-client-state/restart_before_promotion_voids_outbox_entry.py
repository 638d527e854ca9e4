#!/usr/bin/python3
"""After a terminal's restart, a promotion voids an outbox entry that no node ever received, and the next entry executes without it.

Input: A Python outbox has sent one entry, and the standby has it. The cluster's node is killed. The terminal appends the handoff "ship to yard",
whose flush gets only refused connections, and then "yard to truck". It closes and reopens its outbox, as at a restart. The standby is promoted
with --accept-loss, and the terminal flushes. With CASE_CONTROL=1 the outbox stays open.

Expected: Both handoffs commit. "A write that was in flight gets its kept outcome, or executes once in the new ledger" (docs/operations/standby.md,
STANDBY-11), and each entry executes once and in order "even if the terminal crashes at any point" (docs/reference/outbox.md, CLIENT-11).

Actual: The first handoff gets ledger_restored and leaves the outbox, so the condition of the second fails.
"""
import contextlib
import os
import sys
import time

import harness

sys.path.insert(0, "python")
from ledgerkv import Client, LedgerError, Outbox, Put, RequireValue, Transaction, load_credentials


def create_handoff(giver, receiver):
    return Transaction([Put("container/1", receiver)], [RequireValue("container/1", giver)])


def check_behavior():
    cluster, standby, directory, results = harness.start_cluster(1), harness.Cluster(1), harness.create_directory("outbox"), []
    credentials = cluster.add_principal("gate", "read,write")
    standby.config_directory = standby.directory / "standby"
    harness.run_command("standby", "init", "--cluster-dir", cluster.config_directory, "--output-dir", standby.config_directory, *standby.member_flags)
    standby.start_all_nodes()
    outbox = Outbox(Client(load_credentials(credentials), timeout=2), directory)
    outbox.append_transaction(Transaction([Put("container/1", b"ship")]))
    outbox.flush_entries(lambda result: None)
    header = harness.read_token_header(credentials)
    tls_context = harness.create_tls_context(credentials / "ca.crt")
    status, _ = harness.send_http_request(standby.client_ports[1], "GET", "/v1/kv/container/1", None, header, tls_context)
    harness.require_setup(status == 200, "the standby has the first entry", status)
    cluster.kill_nodes()
    outbox.append_transaction(create_handoff(b"ship", b"yard"), "ship to yard")
    with contextlib.suppress(LedgerError):
        outbox.flush_entries(results.append)
    outbox.append_transaction(create_handoff(b"yard", b"truck"), "yard to truck")
    if os.environ.get("CASE_CONTROL") != "1":
        outbox.close()
        outbox = Outbox(Client(load_credentials(credentials), timeout=2), directory)
    arguments = ["standby", "promote", standby.config_directory, "--succession-key", cluster.config_directory / "succession.key", "--accept-loss"]
    harness.require_setup(harness.wait_until(lambda: harness.run_command(*arguments, check=False).returncode == 0, 30, 1), "the standby is promoted", None)
    standby.require_ready(1)
    deadline = time.monotonic() + 30
    while len(results) < 2 and time.monotonic() < deadline:
        with contextlib.suppress(LedgerError):
            outbox.flush_entries(results.append)
    outcomes = {result.reference: result.failure.code if result.failure else "committed" for result in results}
    return list(outcomes.values()) == ["committed"] * 2, f"{outcomes}, and the holder is {standby.get_value('container/1')!r}"


harness.run_case(check_behavior, "both handoffs commit in the successor")
