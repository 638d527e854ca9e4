"""An image of an outbox executes an entry for which the original has reported ledger_restored, once the claim of that entry has expired.

Input: that of outbox_image_executes_entry_reported_as_restored.py, with a backlog of 33 entries. Before the terminal's disk is restored,
210,000 other clients write, which shrinks the outbox's rows as 24 idle hours do.
Expected: every copy gets the same outcome, or stops with outbox_copied (docs/reference/outbox.md#copies-and-backups).
Actual: the claim of entry 33 has replaced that of entry 1, an expired claim stops no request, and the counter is 2.
--control or CASE_CONTROL=1 has 1,000 other clients."""
import contextlib
import json
import os
import shutil
import sys

import harness

sys.path.insert(0, "python")
from ledgerkv import Add, Client, LedgerError, Outbox, Put, Transaction, load_credentials

IS_CONTROL = "--control" in sys.argv or bool(os.environ.get("CASE_CONTROL"))
sys.argv = [argument for argument in sys.argv if argument != "--control"]
ADDITION = Transaction([Add("yard/count", 1)])
OTHER_CLIENT_COUNT = 1000 if IS_CONTROL else 210_000


def fail_handler(_):
    raise InterruptedError


def check_behavior():
    cluster, directory, results = harness.start_cluster(1), harness.create_directory("outbox"), []
    credentials = cluster.add_principal("scanner", "read,write:yard/")
    cluster.wait_until_signed()
    backup_directory = cluster.create_backup()

    @contextlib.contextmanager
    def open_outbox():
        with Client(load_credentials(credentials)) as client, Outbox(client, directory) as outbox:
            yield outbox

    with open_outbox() as outbox:
        for transaction in [ADDITION] + [Transaction([Put("yard/other", b"")])] * 32:
            outbox.append_transaction(transaction)
    image = {name: (directory / name).read_bytes() for name in ("outbox.log", "outbox.synced")}
    with open_outbox() as outbox, contextlib.suppress(InterruptedError):
        outbox.flush_entries(fail_handler)
    cluster.run_restore(backup_directory)
    cluster.start_restored_cluster()
    for name in ("ca.crt", "ledger_id"):
        shutil.copyfile(cluster.config_directory / "admin" / name, credentials / name)
    with open_outbox() as outbox:
        outbox.flush_entries(results.append)
        harness.require_setup(results[0].failure and results[0].failure.code == "ledger_restored", "the result ledger_restored", results[0])
        outbox.append_transaction(ADDITION)
        outbox.flush_entries(results.append)
    for first_index in range(0, OTHER_CLIENT_COUNT, 1000):
        lines = [json.dumps({"client_id": f"other-{index}", "request_number": 1, "writes": [{"key": "other", "value": ""}]}) for index in range(first_index, first_index + 1000)]
        status, content = cluster.send_request(1, "POST", "/v1/transactions/stream", "\n".join(lines) + "\n", {"Content-Type": "application/x-ndjson"})
        harness.require_setup(status == 200 and content["text"].count("committed") == 1000, "1,000 commits", str(content)[:300])
    for name, content in image.items():
        (directory / name).write_bytes(content)
    with open_outbox() as outbox, contextlib.suppress(LedgerError):
        outbox.flush_entries(results.append)
    outcomes = [result.failure.code if result.failure else "committed" for result in results if result.request_number == results[0].request_number]
    count = cluster.get_value("yard/count")
    return count == "1", f"the counter is {count}, and the outcomes of the first entry are {outcomes}"


harness.run_case(check_behavior, "the counter is 1")
