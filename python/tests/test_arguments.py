"""Tests of arguments that would change the meaning of a call."""

import tempfile
import unittest
from typing import Any
from unittest import mock

from ledgerkv import Client, Credentials, Outbox, Page, Put, RequestId, RequireAbsent, Transaction, TransactionId

WRITES = [Put("key", b"value")]


class ArgumentTest(unittest.TestCase):
    def setUp(self) -> None:
        # The annotation admits arguments of the wrong types.
        self.client: Any = Client(Credentials(["http://127.0.0.1:1"], ledger_id="0123456789abcdef"), discover_members=False)
        self.addCleanup(self.client.close)
        patcher = mock.patch("ledgerkv._call.Call.execute_request", side_effect=AssertionError("a request was sent"))
        patcher.start()
        self.addCleanup(patcher.stop)

    def test_invalid_argument_sends_nothing(self) -> None:
        client, transaction = self.client, Transaction(WRITES)
        conditions: Any = iter([RequireAbsent("key")])
        reference: Any = 42
        with tempfile.TemporaryDirectory() as directory, Outbox(client, directory) as outbox:
            calls: list[Any] = [
                lambda: client.commit_transaction(Transaction(WRITES, conditions)),
                lambda: client.commit_transaction(WRITES),
                lambda: client.commit_transaction(transaction, request_id=RequestId("gate", 0)),
                lambda: client.commit_transaction(transaction, request_id=RequestId("", 1)),
                lambda: client.commit_transaction(transaction, request_id=""),
                lambda: client.get_item("key", as_of="yesterday"),
                lambda: client.get_item("key", as_of=1.10),
                lambda: client.get_receipt(1.10),
                lambda: client.scan_page(limit=None),
                lambda: list(client.scan_items(None)),
                lambda: list(client.scan_items(start_after=None)),
                lambda: next(client.watch_prefix(None)),
                lambda: outbox.append_transaction(transaction, reference),
            ]
            for index, call in enumerate(calls):
                with self.subTest(index=index):
                    self.assertRaises((TypeError, ValueError), call)

    def test_update_has_a_condition_for_each_key_of_an_iterator(self) -> None:
        with mock.patch.object(self.client, "_read_json", return_value=Page([], TransactionId(2, 2))), mock.patch.object(self.client, "_commit_transaction") as commit:
            self.client.update_keys(iter(["key"]), lambda _: iter(WRITES))
        commit.assert_called_once_with(Transaction(WRITES, [RequireAbsent("key")]), None, mock.ANY)
