"""Tests of arguments that would change the meaning of a call."""

import enum
import os
import tempfile
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

from ledgerkv import Client, Credentials, Outbox, Page, Put, RequestId, RequireAbsent, Transaction, TransactionId, load_credentials

WRITES = [Put("key", b"value")]


def create_enum_member(value: Any) -> Any:
    """Returns an instance of a subclass of type(value) whose str() is "Argument.MEMBER"."""
    create_enum: Any = enum.Enum
    return create_enum("Argument", {"MEMBER": value}, type=type(value)).MEMBER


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

    def test_subclass_arguments_send_their_values(self) -> None:
        def list_requests(convert: Any) -> list[object]:
            credentials = Credentials([convert("http://127.0.0.1:1")], ledger_id=convert("0123456789abcdef"), token=convert("secret"))
            client: Any = Client(credentials, preferred_endpoint=convert("http://127.0.0.1:1"), discover_members=False)
            self.addCleanup(client.close)
            instant, transaction_id = convert("2026-01-02T03:04:05Z"), TransactionId(convert(2), convert(3))
            client.advance_session_token(transaction_id)
            calls: list[Any] = [
                lambda: client.scan_page(convert("a/"), start_after=convert("a/1"), limit=convert(7), as_of=instant),
                lambda: client.get_item(convert("a/1"), consistency=convert("session")),
                lambda: client.get_items([convert("a/1")], as_of=convert("2.3")),
                lambda: next(client.iterate_history(convert("a/1"), before=transaction_id)),
                lambda: client.get_receipt(transaction_id),
                lambda: next(client.watch_prefix(convert("a/"), after=instant)),
            ]
            requests: list[object] = [client.get_endpoints(), f"{client._transport.ledger_id} {client._transport._authorization}"]
            for call in calls:
                with mock.patch("ledgerkv._client.Call", side_effect=InterruptedError) as read, mock.patch("ledgerkv._watch._WatchAttempt", read):
                    self.assertRaises(InterruptedError, call)
                requests += [(argument.target, argument.body) for argument in read.call_args.args if hasattr(argument, "target")]
            return requests

        self.assertEqual(list_requests(create_enum_member), list_requests(lambda value: value))

    def test_subclass_directory_names_its_value(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            self.addCleanup(os.chdir, os.getcwd())
            os.chdir(directory)
            with Outbox(self.client, create_enum_member("queue")), open("queue/token", "w") as token_file:
                token_file.write("secret")
            self.assertEqual(load_credentials(create_enum_member("queue")).token, "secret")
            os.rename("queue", Path(create_enum_member("queue")))
            if os.path.exists("Argument.MEMBER"):  # before Python 3.12
                self.assertRaisesRegex(ValueError, "Argument.MEMBER", Outbox, self.client, create_enum_member("queue"))

    def test_update_has_a_condition_for_each_key_of_an_iterator(self) -> None:
        with mock.patch.object(self.client, "_read_json", return_value=Page([], TransactionId(2, 2))), mock.patch.object(self.client, "_commit_transaction") as commit:
            self.client.update_keys(iter(["key"]), lambda _: iter(WRITES))
        commit.assert_called_once_with(Transaction(WRITES, [RequireAbsent("key")]), None, mock.ANY)
