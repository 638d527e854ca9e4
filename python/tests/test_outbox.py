"""Tests of an outbox's file, and of invalid input. The conformance suite covers the protocol."""

import errno
import os
import socket
import tempfile
import threading
import unittest
from datetime import datetime
from pathlib import Path
from unittest import mock

from ledgerkv import Add, Client, Credentials, Outbox, OutboxEntry, OutboxFileError, OutboxStatus, Put, Transaction

TRANSACTION = Transaction([Put("key", b"value")])


class OfflineTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)
        # A port that is bound and does not listen refuses every connection.
        reserved = socket.socket()
        self.addCleanup(reserved.close)
        reserved.bind(("127.0.0.1", 0))
        self.client = Client(Credentials([f"http://127.0.0.1:{reserved.getsockname()[1]}"], ledger_id="0123456789abcdef"), timeout=0.01)
        self.addCleanup(self.client.close)

    def test_only_an_unsynced_tail_is_dropped(self) -> None:
        with Outbox(self.client, self.directory) as outbox:
            outbox.append_transaction(TRANSACTION, "1")
            marker_path = self.directory / "outbox.synced"
            marker_before_sync = marker_path.read_bytes()
            outbox.append_entries([OutboxEntry(TRANSACTION, "2"), OutboxEntry(TRANSACTION, "3")])
            marker_after_sync = marker_path.read_bytes()
        path = self.directory / "outbox.log"
        content = path.read_bytes()
        for offset in (offset for offset in range(0, len(content), 7) if content[offset] != ord("\n")):
            path.write_bytes(content[:offset] + b"\0" + content[offset + 1 :])
            marker_path.write_bytes(marker_after_sync)
            self.assertRaisesRegex(OutboxFileError, "is damaged", Outbox, self.client, self.directory)
            marker_path.write_bytes(marker_before_sync)
            intact_count = content.count(b"\n", 0, offset) - 1
            if intact_count < 1:
                self.assertRaisesRegex(OutboxFileError, "is damaged", Outbox, self.client, self.directory)
                continue
            with Outbox(self.client, self.directory) as outbox:
                self.assertEqual(OutboxStatus(intact_count, str(intact_count), intact_count, None), outbox.get_status())

    def test_full_disk_appends_nothing(self) -> None:
        write_at_offset = os.pwrite

        def write_partially(descriptor: int, content: bytes, offset: int) -> int:
            if b'"type":' not in content:  # Only the reserve gets its space. The log and the marker do not.
                return write_at_offset(descriptor, content, offset)
            write_at_offset(descriptor, content[:-1], offset)
            raise OSError(errno.ENOSPC, "disk is full")

        with Outbox(self.client, self.directory) as outbox:
            with mock.patch("os.pwrite", write_partially), self.assertRaisesRegex(OSError, "disk is full"):
                outbox.append_entries([OutboxEntry(TRANSACTION, "lost")] * 3)
            outbox.append_transaction(TRANSACTION, "kept")
        with Outbox(self.client, self.directory) as outbox:
            self.assertEqual(OutboxStatus(1, "kept", 1, None), outbox.get_status())

    def test_failed_sync_stops_the_outbox(self) -> None:
        with Outbox(self.client, self.directory) as outbox:
            with mock.patch("ledgerkv._outbox_log.sync_file", side_effect=OSError(errno.EIO, "sync failed")):
                self.assertRaisesRegex(OSError, "sync failed", outbox.append_transaction, TRANSACTION)
            self.assertRaisesRegex(OutboxFileError, "opened again", outbox.append_transaction, TRANSACTION)
            self.assertRaisesRegex(OutboxFileError, "opened again", outbox.flush_entries, print)

    def test_log_is_synced_before_each_batch_is_sent(self) -> None:
        path, synced_sizes, unsynced_sizes = self.directory / "outbox.log", [0], []

        def execute_request(_: object) -> mock.Mock:
            unsynced_sizes.append(path.stat().st_size - synced_sizes[-1])
            return mock.Mock(body=b'{"name":"gate"}' if len(unsynced_sizes) == 1 else b'{"transaction_id":"2.2","status":"committed"}\n' * 32)

        with (
            mock.patch("ledgerkv._outbox_log.sync_file", lambda _: synced_sizes.append(path.stat().st_size)),
            mock.patch("ledgerkv._call.Call.execute_request", execute_request),
            Outbox(self.client, self.directory) as outbox,
        ):
            outbox.append_entries([OutboxEntry(TRANSACTION)] * 70)
            outbox.flush_entries(lambda _: None)
        self.assertEqual([0] * 4, unsynced_sizes)

    def test_sender_retries_until_the_outbox_is_closed(self) -> None:
        retried = threading.Semaphore(0)
        with mock.patch("ledgerkv._outbox._logger.warning", lambda *_: retried.release()), Outbox(self.client, self.directory) as outbox:
            sender = threading.Thread(target=outbox.run_sender, args=[print], daemon=True)
            sender.start()
            outbox.append_transaction(TRANSACTION)
            self.assertTrue(retried.acquire(timeout=60) and retried.acquire(timeout=60))
            self.assertIn("timeout", str(outbox.get_status().last_failure))
        sender.join(60)
        self.assertFalse(sender.is_alive())

    def test_handler_can_close_but_not_flush_its_outbox(self) -> None:
        outbox = Outbox(self.client, self.directory)
        outbox.append_entries([OutboxEntry(TRANSACTION)] * 2)

        def handle_result(_: object) -> None:
            outbox.close()
            self.assertRaisesRegex(OutboxFileError, "another outbox", Outbox, self.client, self.directory)
            self.assertRaisesRegex(RuntimeError, "must not send", outbox.flush_entries, print)

        outbox.abandon_entry(1, handle_result)
        with Outbox(self.client, self.directory) as reopened:
            self.assertEqual(1, reopened.get_status().pending_count)

    def test_invalid_entry_appends_none(self) -> None:
        invalid_entries = {
            "key is empty": OutboxEntry(Transaction([Put("", b"")])),
            "surrogates": OutboxEntry(Transaction([Put("\udc80", b"")])),
            "bytes of JSON": OutboxEntry(Transaction([Put("key", bytes(7 << 20))])),
            "the limits are": OutboxEntry(Transaction([Put("key", bytes(1 << 20))] * 10_000)),
            "64-bit": OutboxEntry(Transaction([Add("key", 1 << 63)])),
            "reference": OutboxEntry(TRANSACTION, "r" * 2000),
        }
        with Outbox(self.client, self.directory) as outbox:
            for expected, entry in invalid_entries.items():
                self.assertRaisesRegex(ValueError, expected, outbox.append_entries, [OutboxEntry(TRANSACTION), entry])
            self.assertEqual(0, outbox.get_status().last_sequence)

    def test_invalid_arguments_name_their_cause(self) -> None:
        invalid_credentials = {
            "at least one URL": Credentials([]),
            "expected a list": Credentials("http://db.invalid"),
            "not of the form": Credentials(["https://user@db.invalid"]),
            "unencrypted": Credentials(["http://db.invalid"], token="secret"),
            "control character": Credentials(["https://db.invalid"], token="secret\r\nName: value"),
            "hexadecimal": Credentials(["https://db.invalid"], ledger_id="*"),
        }
        for expected, credentials in invalid_credentials.items():
            self.assertRaisesRegex(ValueError, expected, Client, credentials, discover_members=False)
        self.assertRaisesRegex(ValueError, "no time zone", self.client.get_item, "key", as_of=datetime(2027, 1, 1))

    def test_forked_process_cannot_reuse_request_ids(self) -> None:
        with mock.patch("os.getpid", return_value=0):
            self.assertRaisesRegex(RuntimeError, "fork", self.client.commit_transaction, TRANSACTION)
