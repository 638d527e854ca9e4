"""A signal handler can run between any two lines of the main thread. A trace function reaches each of those points in turn."""

import itertools
import socket
import sys
import tempfile
import threading
import unittest
from collections.abc import Callable
from concurrent.futures import Future
from types import FrameType
from typing import Any

from ledgerkv import Client, Credentials, LedgerError, Outbox, Put, Transaction

DEADLOCK_TIMEOUT_SECONDS = 60
TRACED_FILE_NAMES = ("_outbox.py", "_outbox_log.py", "_balancer.py", "_signal_safety.py", "threading.py")


def run_with_interruption(run_program: Callable[[], None], line_index: int, handle_signal: Callable[[], None]) -> bool:
    """Calls handle_signal before the traced line with that index, and reports whether the program reached it."""
    counter, completion = itertools.count(), Future[None]()

    def trace_line(frame: FrameType, event: str, _: object) -> Any:
        if event == "line" and next(counter) == line_index:
            handle_signal()
        return trace_line if frame.f_code.co_filename.endswith(TRACED_FILE_NAMES) else None

    def run_traced() -> None:
        sys.settrace(trace_line)
        try:
            run_program()
        except BaseException as error:
            sys.settrace(None)
            completion.set_exception(error)
        else:
            sys.settrace(None)
            completion.set_result(None)

    threading.Thread(target=run_traced, daemon=True).start()
    completion.result(DEADLOCK_TIMEOUT_SECONDS)
    return next(counter) > line_index


class SignalHandlerTest(unittest.TestCase):
    def test_close_at_any_line_keeps_each_append_and_releases_the_directory(self) -> None:
        # A port that is bound and does not listen refuses every connection.
        reserved = socket.socket()
        self.addCleanup(reserved.close)
        reserved.bind(("127.0.0.1", 0))
        credentials = Credentials([f"http://127.0.0.1:{reserved.getsockname()[1]}"], ledger_id="0123456789abcdef")
        for line_index in itertools.count():
            with tempfile.TemporaryDirectory() as directory, Client(credentials, timeout=0.005, discover_members=False) as client:
                outbox, sequences = Outbox(client, directory), []

                def run_program() -> None:
                    try:
                        sequences.append(outbox.append_transaction(Transaction([Put("key", b"value")])))
                        outbox.flush_entries(print)
                    except LedgerError as failure:
                        self.assertIn(failure.code, ("closed", "timeout"))

                def handle_signal() -> None:
                    outbox.close()
                    client.close()

                if not run_with_interruption(run_program, line_index, handle_signal):
                    outbox.close()
                    break
                with Client(credentials, discover_members=False) as other_client, Outbox(other_client, directory) as reopened:
                    self.assertEqual(len(sequences), reopened.get_status().pending_count, f"pending entries after a signal at line {line_index}")
        self.assertGreater(line_index, 100, "count of interrupted lines")
