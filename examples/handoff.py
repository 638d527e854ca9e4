#!/usr/bin/env python3
"""Transfers the custody of a container exactly once, through an outbox that survives crashes and outages.

    pip install ./python
    python3 examples/handoff.py    # beside a running `ledgerkv dev`
    python3 examples/handoff.py --credentials cluster/admin

If the cluster is down, the handoffs stay in the outbox, and the next run sends them first.
"""

import argparse
import dataclasses
import os
import random
import sys

from ledgerkv import Client, Credentials, LedgerError, Outbox, OutboxResult, Put, RequireAbsent, RequireValue, Transaction, load_credentials

DEV_CREDENTIALS = Credentials([f"http://127.0.0.1:{port}" for port in range(7401, 7406)])


def create_handoff(key: str, giver: bytes | None, receiver: bytes) -> Transaction:
    return Transaction([Put(key, receiver)], [RequireValue(key, giver) if giver else RequireAbsent(key)])


def print_result(result: OutboxResult) -> None:
    print(f"{result.reference}:", result.failure.outcome if result.failure else f"committed as {result.transaction_id}", flush=True)


def run_handoffs(client: Client, outbox: Outbox) -> None:
    key = f"container/MSCU{random.randrange(10_000_000):07d}"
    outbox.append_transaction(create_handoff(key, None, b"ship"), "arrival")
    outbox.append_transaction(create_handoff(key, b"ship", b"yard"), "ship to yard")
    outbox.append_transaction(create_handoff(key, b"ship", b"truck"), "ship to truck")
    outbox.flush_entries(print_result)

    print(f"custody of {key}, newest first:")
    for event in client.iterate_history(key):
        write = event.writes[0]
        print(" ", event.transaction_id, event.time.isoformat(), write.value.decode() if isinstance(write, Put) else "deleted")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--endpoints", default=os.getenv("LEDGERKV_ENDPOINTS"), help="comma-separated URLs")
    parser.add_argument("--credentials", default=os.getenv("LEDGERKV_CREDENTIALS"), help="credentials directory")
    parser.add_argument("--outbox", default="handoff-outbox", help="outbox directory (default: %(default)s)")
    arguments = parser.parse_args()
    try:
        credentials = load_credentials(arguments.credentials) if arguments.credentials else DEV_CREDENTIALS
        if arguments.endpoints:
            credentials = dataclasses.replace(credentials, endpoints=arguments.endpoints.split(","))
        with Client(credentials, client_name="gate-17") as gate_client, Outbox(gate_client, arguments.outbox) as gate_outbox:
            run_handoffs(gate_client, gate_outbox)
    except (LedgerError, OSError, ValueError) as error:
        sys.exit(str(error))
