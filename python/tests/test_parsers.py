"""Seeded fuzz tests of the parsers of responses."""

import random
import socket
import unittest

from ledgerkv import LedgerError, Progress, TransactionId
from ledgerkv._http import Connection, ProtocolError
from ledgerkv._steps import Steps
from ledgerkv._watch import parse_events

SIZED_RESPONSE = b"HTTP/1.1 200 OK\r\ncontent-LENGTH: 5\r\n\r\nhello"
CHUNKED_RESPONSE = b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r\nhe\r\n3\r\nllo\r\n0\r\nTrailer: 1\r\n\r\n"
EVENTS = (
    b': comment\n\nevent: future\ndata: 1\n\nevent: progress\r\ndata: {"transaction_id":"2.5"}\r\n\r\n'
    b'id: 2.6\ndata: {"transaction_id":"2.6","time":"2027-01-15T08:05:00.000412Z","writes":[{"key":"a","value_base64":"/w=="}]}\n\n'
)


def receive_response(response: bytes, generator: random.Random) -> tuple[bytes, bool]:
    """Delivers response in random parts. Returns the body, and whether the connection is reusable."""
    local, remote = socket.socketpair()
    local.setblocking(False)
    connection, bodies = Connection(local), []

    def exchange_messages() -> Steps[None]:
        yield from connection.send_request(b"")
        bodies.append((yield from connection.read_body(max_bytes=100)))

    with local, remote:
        for _ in exchange_messages():
            if response:
                response = response[remote.send(response[: generator.randint(1, 20)]) :]
            else:
                remote.close()
    return bodies[0], connection.is_reusable()


def mutate_bytes(content: bytes, generator: random.Random) -> bytes:
    offset = generator.randrange(len(content))
    return content[:offset] + bytes(generator.choices(b'\r\n:;09f-"{[ \xff', k=generator.randint(0, 3))) + content[offset + generator.randint(0, 3) :]


class ResponseTest(unittest.TestCase):
    def test_each_framing_is_read_in_any_parts(self) -> None:
        generator = random.Random(1)
        for response, is_reusable in [(SIZED_RESPONSE, True), (CHUNKED_RESPONSE, True), (b"HTTP/1.0 200 OK\r\n\r\nhello", False)] * 30:
            self.assertEqual((b"hello", is_reusable), receive_response(response, generator))

    def test_truncated_or_oversized_response_is_an_error(self) -> None:
        truncated = [response[:length] for response in (SIZED_RESPONSE, CHUNKED_RESPONSE) for length in range(len(response))]
        for response in [*truncated, b"HTTP/1.1 200 OK\r\nName: " + bytes(20_000) + b"\r\n\r\n", b"HTTP/1.0 200 OK\r\n\r\n" + bytes(101)]:
            with self.assertRaises(ProtocolError, msg=response):
                receive_response(response, random.Random(2))

    def test_mutated_response_raises_only_protocol_errors(self) -> None:
        generator, failure_count = random.Random(3), 0
        for response in [SIZED_RESPONSE, CHUNKED_RESPONSE] * 500:
            try:
                receive_response(mutate_bytes(response, generator), generator)
            except ProtocolError:
                failure_count += 1
        self.assertGreater(failure_count, 100)


class EventTest(unittest.TestCase):
    def test_event_counts_only_when_it_is_complete(self) -> None:
        expected = list(parse_events([EVENTS]))
        self.assertEqual([TransactionId(2, 5), TransactionId(2, 6)], [event.transaction_id for event in expected])
        for offset in range(len(EVENTS)):
            self.assertEqual(expected, list(parse_events([EVENTS[:offset], EVENTS[offset:]])))
            self.assertIn(list(parse_events([EVENTS[:offset]])), ([], [Progress(TransactionId(2, 5))]))

    def test_mutated_events_raise_only_invalid_response(self) -> None:
        generator, codes = random.Random(4), set()
        for _ in range(3000):
            try:
                list(parse_events([mutate_bytes(EVENTS, generator)]))
            except LedgerError as failure:
                codes.add(failure.code)
        self.assertEqual({"invalid_response"}, codes)
