"""Tests of the connections that a client opens and keeps, against listeners that never answer."""

import socket
import time
import unittest
from unittest import mock

from ledgerkv import Client, Credentials, LedgerError
from ledgerkv._attempt import Attempt, advance_attempts
from ledgerkv._balancer import Balancer
from ledgerkv._call import Call
from ledgerkv._hedging import LatencyClass
from ledgerkv._http import Connection
from ledgerkv._transport import Request, Transport
from ledgerkv._watch import SILENCE_TIMEOUT_SECONDS

TEST_TIMEOUT_SECONDS = 60


class ConnectionTest(unittest.TestCase):
    def create_listener(self) -> socket.socket:
        listener = socket.create_server(("127.0.0.1", 0))
        self.addCleanup(listener.close)
        return listener

    def test_watch_of_a_paused_node_ends_before_the_silence_timeout(self) -> None:
        url, start_time = f"http://127.0.0.1:{self.create_listener().getsockname()[1]}", time.monotonic()
        with Client(Credentials([url]), timeout=0.01, discover_members=False) as client:
            with self.assertRaisesRegex(LedgerError, "timeout"):
                next(client.watch_prefix())
        self.assertLess(time.monotonic() - start_time, SILENCE_TIMEOUT_SECONDS)

    def test_name_with_a_paused_address_leads_to_the_next_one(self) -> None:
        listeners = [self.create_listener(), self.create_listener()]
        addresses = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", listener.getsockname()) for listener in listeners]
        transport = Transport(Credentials(["http://ledger.invalid"]), None, 0.1, None, False)
        with mock.patch("socket.getaddrinfo", return_value=addresses):
            for _ in listeners:
                attempt = Attempt(transport, transport.balancer.endpoints[0], Request("/healthz", LatencyClass.LOCAL_READ))
                while attempt.wait:
                    advance_attempts([attempt], attempt.deadline)
        for listener in listeners:
            listener.settimeout(TEST_TIMEOUT_SECONDS / 6)
            listener.accept()[0].close()

    def test_copy_that_timed_out_behind_another_is_not_replaced_at_once(self) -> None:
        transport = Transport(Credentials([f"http://127.0.0.1:{self.create_listener().getsockname()[1]}" for _ in range(2)]), None, 3600, None, False)
        call = Call(transport, Request("/v1/kv/photo", LatencyClass.LOCAL_READ), time.monotonic() + 0.2)
        for endpoint, received_bytes in zip(transport.balancer.endpoints, (8 << 10, 1)):
            attempt = mock.Mock(endpoint=endpoint, has_stream_response=False)
            attempt.get_received_bytes.return_value = received_bytes
            attempt.is_final.return_value = attempt.may_be_submitted.return_value = False
            call._in_flight.append(attempt)
        attempt.wait, attempt.has_timed_out, attempt.failure = None, True, LedgerError("unavailable", "no response")
        with mock.patch("ledgerkv._call.advance_attempts", lambda *_: time.sleep(0.01)), mock.patch("ledgerkv._call.Attempt", side_effect=AssertionError("another copy")):
            self.assertRaisesRegex(LedgerError, "timeout", call.execute_request)

    def test_spare_connections_close_without_another_call(self) -> None:
        address = self.create_listener().getsockname()
        balancer = Balancer([f"http://127.0.0.1:{address[1]}"], None)
        self.addCleanup(balancer.close_connections)
        sockets = [socket.create_connection(address) for _ in range(10)]
        for idle_socket in sockets:
            balancer.put_connection(balancer.endpoints[0], Connection(idle_socket))
        deadline = time.monotonic() + TEST_TIMEOUT_SECONDS
        while any(idle_socket.fileno() >= 0 for idle_socket in sockets[:-1]) and time.monotonic() < deadline:
            time.sleep(0.05)
        self.assertEqual([idle_socket for idle_socket in sockets if idle_socket.fileno() >= 0], sockets[-1:])
