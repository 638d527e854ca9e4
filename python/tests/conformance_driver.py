"""Lets the conformance suite control the Python client. internal/testkit/conformance/protocol.go has the protocol."""

import base64
import dataclasses
import itertools
import json
import socket
import sys
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from typing import Any

from ledgerkv import (
    Client,
    Credentials,
    Cursor,
    Event,
    Item,
    LedgerError,
    Outbox,
    OutboxEntry,
    OutboxResult,
    Position,
    Put,
    Rule,
    RuleSet,
    TransactionId,
    load_credentials,
)
from ledgerkv._codec import decode_transaction

_output_lock = threading.Lock()


def print_message(**fields: object) -> None:
    line = json.dumps(fields, default=lambda value: base64.b64encode(value).decode() if isinstance(value, bytes) else str(value))
    with _output_lock:
        print(line, flush=True)


def print_items(items: Iterable[Item | None]) -> None:
    for item in filter(None, items):
        print_message(key=item.key, value=item.value, transaction_id=item.transaction_id)


def print_events(events: Iterable[Event]) -> None:
    for event in events:
        for write in event.writes:
            value = write.value if isinstance(write, Put) else None
            print_message(key=write.key, value=value, delete=value is None, transaction_id=event.transaction_id)


def describe_failure(error: Exception | None) -> dict[str, object]:
    return {"code": error.code, "outcome": error.outcome} if isinstance(error, LedgerError) else {}


def print_result(result: OutboxResult) -> None:
    print_message(sequence=result.sequence, reference=result.reference, transaction_id=result.transaction_id, sums=result.sums or None, **describe_failure(result.failure))


def print_completion(run_command: Callable[[], None]) -> None:
    try:
        run_command()
    except (LedgerError, OSError, ValueError) as error:
        failures = [vars(check) for check in error.failures] if isinstance(error, LedgerError) and error.failures_complete else None
        print_message(done=True, error=str(error), failures=failures, **describe_failure(error))
    else:
        print_message(done=True)


def parse_position(text: str) -> Position | None:
    if "T" in text:
        return datetime.fromisoformat(text.replace("Z", "+00:00"))
    return TransactionId.parse_text(text) if text else None


def create_client(configuration: dict[str, Any]) -> Client:
    credentials = load_credentials(configuration["credentials"]) if "credentials" in configuration else Credentials([])
    return Client(
        dataclasses.replace(credentials, endpoints=configuration.get("endpoints", credentials.endpoints)),
        preferred_endpoint=configuration.get("preferred_endpoint"),
        timeout=configuration["timeout_seconds"],
        attempt_timeout=configuration["attempt_timeout_seconds"],
        discovery_interval=configuration["discovery_interval_seconds"],
    )


def extend_value(client: Client, key: str) -> None:
    client.update_keys([key], lambda items: [Put(key, (items[key].value if items else b"") + b"x")])


def watch_events(client: Client, command: dict[str, Any]) -> Iterable[Event]:
    options = command["watch"]
    after = Cursor.parse_text(options["cursor"]) if options["cursor"] else parse_position(command["position"])
    partition = (options["partition_index"], options["partition_count"]) if options["partition_count"] else None
    return itertools.islice(client.watch_prefix(options["prefixes"] or command["key"], partition=partition, after=after), command["number"])


class Driver:
    outbox: Outbox

    def __init__(self, client: Client) -> None:
        self.client = client
        self.update_failure: BaseException | None = None

    def execute_command(self, command: dict[str, Any]) -> None:
        client, key, position = self.client, command["key"], parse_position(command["position"])
        entries = [OutboxEntry(decode_transaction(entry["transaction"]), entry["reference"]) for entry in command.get("entries", ())]
        match command["operation"]:
            case "commit":
                for entry in entries:
                    result = client.commit_transaction(entry.transaction)
                    print_message(transaction_id=result.transaction_id, sums=result.sums or None)
            case "update":
                with ThreadPoolExecutor(command["number"]) as pool:
                    for update in [pool.submit(extend_value, client, key) for _ in range(command["number"])]:
                        self.update_failure = update.exception()
                        update.result()
            case "resolve":
                if not isinstance(failure := self.update_failure, LedgerError) or failure.transaction is None:
                    raise ValueError("the last update left no transaction to resolve")
                print_message(transaction_id=client.commit_transaction(failure.transaction, request_id=failure.request_id).transaction_id)
            case "get":
                print_items([client.get_item(key, consistency="session" if command["session"] else "linearizable", as_of=position)])
            case "scan":
                print_items(client.scan_items(key, as_of=position, **command["scan"]))
            case "count_keys":
                print_message(sequence=client.count_keys(key, as_of=position, start_after=command["scan"]["start_after"], end_before=command["scan"]["end_before"]))
            case "history":
                print_events(client.iterate_history(key, before=position))
            case "watch":
                print_events(watch_events(client, command))
            case "get_cursor":
                print_message(key=list(watch_events(client, command))[-1].get_cursor())
            case "get_receipt":
                print_message(value=client.get_receipt(TransactionId.parse_text(command["position"])))
            case "get_usage":
                print_message(value=json.dumps(dataclasses.asdict(client.get_usage(by=key, limit=command["number"]))).encode())
            case "get_endpoints":
                for url in client.get_endpoints():
                    print_message(key=url)
            case "add_rule":
                current = client.get_rules()
                client.put_rules(RuleSet([*current.rules, Rule(key, *command["rule"])], current.transaction_id))
                for rule in client.get_rules().rules:
                    print_message(key=rule.name)
            case "set_retention":
                client.put_retention(key, command["number"], transaction_id=client.get_retention().transaction_id, confirm=command["confirm"])
                for policy in client.get_retention().policies:
                    print_message(key=policy.prefix, sequence=policy.seconds)
            case "delete_prefix" if command["position"]:
                through = TransactionId.parse_text(command["position"])
                print_message(sequence=client.delete_prefix(key, confirm=command["confirm"], through=through, start_after=command["scan"]["start_after"]))
            case "delete_prefix":
                deleted = client.delete_prefix_with_result(key, confirm=command["confirm"], start_after=command["scan"]["start_after"])
                print_message(sequence=deleted.deleted_count, reference="lower bound" if deleted.is_lower_bound else "")
            case "open_outbox":
                self.outbox = Outbox(client, key)
                status = self.outbox.get_status()
                print_message(sequence=status.last_sequence, reference=status.last_reference)
            case "append":
                self.outbox.append_entries(entries)
            case "flush":
                self.outbox.flush_entries(print_result)
            case "start_sender":
                threading.Thread(target=print_completion, args=[lambda: self.outbox.run_sender(print_result)]).start()
            case "abandon":
                self.outbox.abandon_entry(command["number"], print_result)
            case operation:
                raise ValueError(f"unknown operation {operation!r}")


def install_mock_resolver(configuration: dict[str, Any]) -> None:
    addresses, query_counter = configuration.get("host_addresses", []), itertools.count()

    def resolve_host(host: str, port: int, type: int, flags: int = 0) -> list[Any]:
        if flags & socket.AI_NUMERICHOST:
            raise socket.gaierror(f"host {host} is not numeric")
        first_index = next(query_counter) % len(addresses) if configuration.get("rotates_addresses") else 0
        return [(socket.AF_INET, type, 0, "", (address, port)) for address in addresses[first_index:] + addresses[:first_index]]

    if addresses:
        setattr(socket, "getaddrinfo", resolve_host)


if __name__ == "__main__":
    install_mock_resolver(json.loads(sys.argv[-1]))
    with create_client(json.loads(sys.argv[-1])) as connection:
        driver = Driver(connection)
        for command_line in sys.stdin.buffer:
            print_completion(lambda: driver.execute_command(json.loads(command_line)))
