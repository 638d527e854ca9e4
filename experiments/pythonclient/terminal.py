"""One terminal of the measurement in main.go. It checks every answer, and prints a JSON list of samples."""

import argparse
import json
import random
import time
from collections.abc import Iterator

from ledgerkv import Client, Outbox, OutboxEntry, OutboxResult, Put, RequireAbsent, RequireValue, Transaction, load_credentials

WARMUP_SECONDS = 3


def generate_handoffs(name: str) -> Iterator[Transaction]:
    """Each needs its predecessor, so a lost, repeated or reordered handoff causes a refusal."""
    key, previous = f"python/container/{name}", b""
    while True:
        value = random.randbytes(128)
        condition = RequireValue(key, previous) if previous else None
        yield Transaction([Put(key, value), Put(f"python/event/{name}/{value[:8].hex()}", value)], [condition or RequireAbsent(key)])
        previous = value


def check_result(result: OutboxResult) -> None:
    if result.failure:
        raise result.failure


def measure_waits(client: Client, outbox: Outbox | None, name: str, rate: float, seconds: float) -> list[float]:
    """Poisson arrivals. A wait runs from the scheduled time, so it includes the time behind earlier handoffs."""
    due_time = start_time = time.monotonic()
    waits_ms = []
    for transaction in generate_handoffs(name):
        due_time += random.expovariate(rate)
        if due_time > start_time + WARMUP_SECONDS + seconds:
            break
        time.sleep(max(due_time - time.monotonic(), 0))
        if outbox:
            outbox.append_transaction(transaction)
            outbox.flush_entries(check_result)
        else:
            client.commit_transaction(transaction)
        if due_time > start_time + WARMUP_SECONDS:
            waits_ms.append(1000 * (time.monotonic() - due_time))
    return waits_ms


def measure_backlog(outbox: Outbox, name: str, entry_count: int) -> list[float]:
    """Returns the handoffs per second."""
    handoffs = generate_handoffs(name)
    for appended_count in range(0, entry_count, 1000):
        outbox.append_entries(OutboxEntry(next(handoffs)) for _ in range(min(1000, entry_count - appended_count)))
    start_time = time.monotonic()
    outbox.flush_entries(check_result)
    return [entry_count / (time.monotonic() - start_time)]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for option, option_type in {"credentials": str, "outbox": str, "name": str, "mode": str, "rate": float, "seconds": float, "backlog": int}.items():
        parser.add_argument(option, type=option_type)
    arguments = parser.parse_args()
    with Client(load_credentials(arguments.credentials)) as connection, Outbox(connection, arguments.outbox) as queue:
        if arguments.mode == "backlog":
            samples = measure_backlog(queue, arguments.name, arguments.backlog)
        else:
            samples = measure_waits(connection, queue if arguments.mode == "outbox" else None, arguments.name, arguments.rate, arguments.seconds)
    print(json.dumps(samples))
