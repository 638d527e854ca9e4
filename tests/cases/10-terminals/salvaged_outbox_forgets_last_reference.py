"""Input: a program appends ten additions and, as docs/reference/outbox.md#after-a-crash says, continues its input after the status's last reference at each start.
It crashes while it handles result 8. One byte of entry 10 is damaged, the operator deletes outbox.synced, and the program starts again.
Expected: the additions 1 through 9, whose records are intact, execute once.
Actual: the placeholder of entry 10 makes last_reference empty, as in a new outbox. The program appends its whole input again, and every addition executes twice.

With CASE_CONTROL=1 the damaged byte is in entry 9."""
import contextlib
import os
import sys

from harness import create_directory, invert_byte, run_case, start_cluster

sys.path.insert(0, "python")
from ledgerkv import Add, Client, Outbox, Transaction, load_credentials

ROW_COUNT = 10


def run_terminal(client, directory, crash_sequence=0):
    """Returns the status at the start."""
    def handle_result(result):
        if result.sequence == crash_sequence:
            raise InterruptedError

    with Outbox(client, directory) as outbox, contextlib.suppress(InterruptedError):
        status = outbox.get_status()
        for row in range(int(status.last_reference or 0) + 1, ROW_COUNT + 1):
            outbox.append_transaction(Transaction([Add(f"count/{row}", 1)]), reference=str(row))
        outbox.flush_entries(handle_result)
    return status


def check_outbox():
    cluster, directory = start_cluster(1), create_directory("outbox")
    with Client(load_credentials(cluster.config_directory / "admin")) as client:
        run_terminal(client, directory, crash_sequence=8)
        log_path = directory / "outbox.log"
        invert_byte(log_path, log_path.read_bytes().index(b"count/9" if os.environ.get("CASE_CONTROL") == "1" else b"count/10"))
        (directory / "outbox.synced").unlink()
        status = run_terminal(client, directory)
    counts = [cluster.get_value(f"count/{row}") for row in range(1, ROW_COUNT)]
    return set(counts) == {"1"}, f"last_sequence={status.last_sequence} last_reference={status.last_reference!r}; the counters are {counts}"


run_case(check_outbox, "the additions 1 through 9 execute once")
