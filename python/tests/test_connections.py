"""Tests of the connections that a client opens and keeps, against listeners that never answer."""

import socket
import time
import unittest
from unittest import mock

from ledgerkv import Client, Credentials, LedgerError
from ledgerkv._attempt import Attempt, advance_attempts
from ledgerkv._background import _finish_draining, _probe_endpoint
from ledgerkv._balancer import Balancer
from ledgerkv._call import Call
from ledgerkv._hedging import LatencyClass
from ledgerkv._http import Connection
from ledgerkv._transport import PROBE_REQUEST, Request, Transport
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

    def test_calls_use_the_nearest_endpoints_that_work(self) -> None:
        for round_trips, expected_indexes in (((0.0003, 0.0001, 0.0002), (0, 1, 2)), ((0.01, 0.0002, 0.01, 0.0002), (1, 3, 0, 2)), ((0.03, 0.011, 0.01), (1, 2, 0))):
            balancer = Balancer([f"http://node-{index}.invalid" for index in range(len(round_trips))], None)
            for endpoint, round_trip_seconds in zip(balancer.endpoints, round_trips):
                balancer.record_round_trip(endpoint, round_trip_seconds)
            for index in expected_indexes:
                self.assertIs(balancer.select_first_and_standby()[0], balancer.endpoints[index], round_trips)
                balancer.penalize_endpoint(balancer.endpoints[index])

    def test_only_a_probe_ends_the_avoidance_of_a_silent_node(self) -> None:
        listener = self.create_listener()
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        transport = Transport(Credentials([url, "http://other.invalid"]), url, 0.1, 0.01, False)
        balancer, silent = transport.balancer, transport.balancer.endpoints[0]
        _finish_draining(transport, Attempt(transport, silent, PROBE_REQUEST), 0)
        silent.penalized_until = 0
        self.assertIsNot(balancer.select_first_and_standby()[0], silent)
        self.assertIn(silent, balancer.list_due_probes(time.monotonic()))

        with mock.patch("ledgerkv._background.Attempt", return_value=mock.Mock(wait=None, failure=None, start_time=time.monotonic())):
            _probe_endpoint(transport, silent)
        self.assertIs(balancer.select_first_and_standby()[0], silent)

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
