"""Tests of Client.update_keys."""

import unittest
from unittest import mock

from ledgerkv import Client, Credentials, Put
from ledgerkv._call import Call


class UpdateTest(unittest.TestCase):
    def test_all_requests_share_one_deadline(self) -> None:
        winner = mock.Mock(body=b'{"items":[],"read_at":"2.1","transaction_id":"2.2","status":"committed"}')
        with mock.patch.object(Call, "execute_request", autospec=True, return_value=winner) as execute_request:
            with Client(Credentials(["http://127.0.0.1:1"]), discover_members=False) as client:
                self.assertIsNotNone(client.update_keys(["key"], lambda _: [Put("key", b"")]))
        self.assertEqual(len({call.args[0]._deadline for call in execute_request.call_args_list}), 1)
