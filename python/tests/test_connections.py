"""Tests of the connections that a client opens and keeps, against listeners that never answer."""

import socket
import time
import unittest

from ledgerkv import Client, Credentials, LedgerError
from ledgerkv._balancer import Balancer
from ledgerkv._http import Connection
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
