"""The scanner program of docs/guides/offline-scanner.md loses results, refusals included, if it is stopped while its output is not a terminal.

Input: the guide's scanner.py, as printed, with a backlog of 1,000 handoffs that are all refused. "send" appends to a log file, gets SIGTERM
in mid-run, as from a service manager, and is repeated.
Expected: the guide says "You can interrupt and repeat send at any time", so the log has a line for every entry.
Actual: print_result leaves its line in Python's buffer and returns, which removes the entry. The buffered refusals are then recorded nowhere.
CASE_CONTROL=1 runs the program with "python3 -u"."""
import os
import pathlib
import re
import sys

import harness

sys.path.insert(0, "python")
from ledgerkv import Client, Outbox, OutboxEntry, Put, RequireValue, Transaction, load_credentials

ENTRY_COUNT = 1000


def check_behavior():
    cluster = harness.start_cluster(1)
    credentials, directory = cluster.add_principal("scanner-7", "read,write:container/"), cluster.directory
    guide = pathlib.Path("docs/guides/offline-scanner.md").read_text()
    (directory / "scanner.py").write_text(re.search(r"```python\n(.*?)```", guide, re.DOTALL)[1])
    with Client(load_credentials(credentials)) as client, Outbox(client, directory / "outbox") as outbox:
        outbox.append_entries(OutboxEntry(Transaction([Put(f"container/{index}", b"yard")], [RequireValue(f"container/{index}", b"ship")]),
                                          f"{index} from ship to yard:") for index in range(ENTRY_COUNT))
    command = [sys.executable, "-B", *(["-u"] if os.environ.get("CASE_CONTROL") else []), "scanner.py", "send"]
    with open(directory / "results.log", "ab") as log_file:
        options = {"cwd": directory, "stdout": log_file, "env": {"PYTHONPATH": os.path.abspath("python")}}
        sender = harness.start_process(command, **options)
        harness.wait_until(lambda: (directory / "outbox/outbox.log").read_bytes().count(b"acknowledgement") >= 100, 30, 0.001)
        sender.terminate()
        harness.require_setup(sender.wait() != 0, "the first run is interrupted", "it finished")
        harness.require_setup(harness.start_process(command, **options).wait() == 0, "the second run succeeds", "it failed")
    reported_count = len(set(re.findall(r"(\d+) from ship to yard: condition_failed", (directory / "results.log").read_text())))
    return reported_count == ENTRY_COUNT, f"the outbox is empty, and the log has {reported_count} of {ENTRY_COUNT} refusals"


harness.run_case(check_behavior, "the log has every refusal")
