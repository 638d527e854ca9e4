"""Tests of an outbox on a small disk, and of its lock."""

import errno
import os
import tempfile
import unittest
from contextlib import AbstractContextManager
from pathlib import Path
from unittest import mock

from ledgerkv import Client, Credentials, Outbox, OutboxEntry, Put, Transaction

VOLUME_BYTES = 64 << 10


def acknowledge_entry(outbox: Outbox) -> None:
    status = outbox.get_status()
    outbox.abandon_entry(status.last_sequence - status.pending_count + 1, lambda _: None)


class OutboxSpaceTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)
        # No test sends a request.
        self.client = Client(Credentials(["http://127.0.0.1:1"]), discover_members=False)
        self.addCleanup(self.client.close)

    def measure_used_bytes(self) -> int:
        return sum(path.stat().st_size for path in self.directory.iterdir())

    def limit_volume(self, volume_bytes: int) -> AbstractContextManager[object]:
        """As on a copy-on-write file system, an overwrite needs space too."""
        write_at_offset = os.pwrite

        def write_within_limit(descriptor: int, content: bytes, offset: int) -> int:
            if self.measure_used_bytes() + len(content) > volume_bytes:
                raise OSError(errno.ENOSPC, "no space")
            return write_at_offset(descriptor, content, offset)

        return mock.patch("os.pwrite", write_within_limit)

    def test_space_to_send_the_entries_is_kept(self) -> None:
        with Outbox(self.client, self.directory) as outbox, self.limit_volume(VOLUME_BYTES):
            for _ in range(2):  # The second round needs the space of the first.
                with self.assertRaisesRegex(OSError, "space"):
                    while True:
                        outbox.append_transaction(Transaction([Put("key", bytes(100))]))
                self.assertGreater(outbox.get_status().pending_count, 32)
                while outbox.get_status().pending_count:
                    acknowledge_entry(outbox)

    def test_outbox_opens_and_sends_after_another_program_fills_the_disk(self) -> None:
        with Outbox(self.client, self.directory) as outbox:
            for _ in range(100):
                outbox.append_transaction(Transaction([Put("key", bytes(100))]))
            acknowledge_entry(outbox)  # Opening writes the acknowledgement again.
        with self.limit_volume(self.measure_used_bytes()), Outbox(self.client, self.directory) as outbox:
            for _ in range(99):
                acknowledge_entry(outbox)

    def test_reserve_covers_each_pending_entry(self) -> None:
        with Outbox(self.client, self.directory) as outbox:
            for _ in range(50):  # With this many small entries, the reserve per entry exceeds half of the log.
                outbox.append_entries([OutboxEntry(Transaction([Put("key", b"")]))] * 20)
        self.assertGreaterEqual((self.directory / "outbox.reserve").stat().st_size, (16 << 10) + 1000 * 384)

    def test_outbox_sends_after_a_compaction_and_a_full_disk(self) -> None:
        with Outbox(self.client, self.directory) as outbox:
            for value_bytes in (1 << 20, 1):
                outbox.append_transaction(Transaction([Put("key", bytes(value_bytes))]))
            acknowledge_entry(outbox)
            # The call compacts the log before it checks the sequence.
            self.assertRaisesRegex(ValueError, "oldest", outbox.abandon_entry, 3, print)
            self.assertLess(self.measure_used_bytes(), VOLUME_BYTES)
            with self.limit_volume(self.measure_used_bytes()):
                acknowledge_entry(outbox)

    def test_append_on_a_full_disk_preserves_the_log(self) -> None:
        write_at_offset, block_bytes, disk_full_error = os.pwrite, 4096, OSError(errno.ENOSPC, "no space")

        def write_allocated_blocks(descriptor: int, content: bytes, offset: int) -> int:
            if offset + len(content) > (os.fstat(descriptor).st_size + block_bytes - 1) // block_bytes * block_bytes:
                raise disk_full_error
            return write_at_offset(descriptor, content, offset)

        with Outbox(self.client, self.directory) as outbox:
            transaction = Transaction([Put("key", bytes(block_bytes))])
            outbox.append_transaction(transaction)
            acknowledge_entry(outbox)
            with mock.patch("os.pwrite", write_allocated_blocks), mock.patch("os.replace", side_effect=disk_full_error):
                self.assertRaisesRegex(OSError, "space", outbox.append_transaction, transaction)
            outbox.append_transaction(transaction)
            self.assertEqual((2, 1), (outbox.get_status().last_sequence, outbox.get_status().pending_count))

    def test_failed_compaction_changes_nothing(self) -> None:
        with Outbox(self.client, self.directory) as outbox:
            (self.directory / "outbox.log.tmp").mkdir()
            for value_bytes in (1 << 20, 1):
                outbox.append_transaction(Transaction([Put("key", bytes(value_bytes))]))
            acknowledge_entry(outbox)
            acknowledge_entry(outbox)
            self.assertEqual(3, outbox.append_transaction(Transaction([Put("key", b"later")])))

    def test_child_forked_during_close_holds_no_lock(self) -> None:
        (exit_reader, exit_writer), process_ids = os.pipe(), []

        def fork_child(_: int) -> None:
            if (process_id := os.fork()) == 0:
                os.close(exit_writer)
                os.read(exit_reader, 1)
                os._exit(0)
            process_ids.append(process_id)

        outbox = Outbox(self.client, self.directory)
        try:
            # Another thread can fork while close waits for a sync.
            with mock.patch("ledgerkv._outbox_log.sync_file", fork_child):
                outbox.close()
            self.assertTrue(process_ids)
            Outbox(self.client, self.directory).close()
        finally:
            os.close(exit_writer)
            os.close(exit_reader)
            for process_id in process_ids:
                os.waitpid(process_id, 0)

    def test_forked_child_holds_no_lock(self) -> None:
        (started_reader, started_writer), (exit_reader, exit_writer) = os.pipe(), os.pipe()
        with Outbox(self.client, self.directory):
            if (process_id := os.fork()) == 0:
                os.write(started_writer, b"1")
                os.read(exit_reader, 1)
                os._exit(0)
        try:
            os.read(started_reader, 1)
            Outbox(self.client, self.directory).close()
        finally:
            os.write(exit_writer, b"1")
            os.waitpid(process_id, 0)
            for descriptor in (started_reader, started_writer, exit_reader, exit_writer):
                os.close(descriptor)
