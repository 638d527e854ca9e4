#!/usr/bin/env python3
"""Copies every write under a prefix into PostgreSQL exactly once, through crashes of either side. It needs psycopg 3.

    python3 examples/postgres_feed.py 'dbname=reports' event/ --credentials cluster/admin

A batch of rows and the cursor after it commit in one PostgreSQL transaction, so a restart resumes at the first missing write.
If one process is too slow, run one for each of --partition 0/4 to 3/4. Keep that count, since each partition has its own cursor.
"""

import argparse
import sys
import time

import psycopg
import psycopg.rows

from ledgerkv import Client, Cursor, Event, LedgerError, Put, TransactionId, load_credentials

FIRST_TRANSACTION_ID = TransactionId(1, 1)
MAX_BATCH_BYTES = 1 << 20
MAX_BATCH_SECONDS = 0.2

# A key may contain NUL, which the type text cannot hold. convert_from(key, 'UTF8') gives the text of any other. A delete has no value.
SCHEMA = """
SELECT pg_advisory_xact_lock(hashtext('ledger_writes'));
CREATE TABLE IF NOT EXISTS ledger_writes (term bigint, version bigint, time timestamptz, principal text, key bytea, value bytea);
CREATE TABLE IF NOT EXISTS ledger_cursors (feed text PRIMARY KEY, cursor text NOT NULL);
"""

Connection = psycopg.Connection[psycopg.rows.TupleRow]


class ConcurrentFeedError(Exception):
    """Another process has advanced the same cursor."""


def load_cursor(database: Connection, feed_name: str) -> Cursor:
    with database.transaction():
        database.execute(SCHEMA)
        database.execute("INSERT INTO ledger_cursors VALUES (%s, %s) ON CONFLICT DO NOTHING", (feed_name, str(FIRST_TRANSACTION_ID)))
        [(text,)] = database.execute("SELECT cursor FROM ledger_cursors WHERE feed = %s", (feed_name,))
    return Cursor.parse_text(text)


def store_batch(database: Connection, feed_name: str, events: list[Event], start: Cursor, end: Cursor) -> None:
    with database.transaction(), database.cursor() as statement:
        # The condition on the start keeps a second process, such as one that was only paused, from storing the batch again.
        statement.execute("UPDATE ledger_cursors SET cursor = %s WHERE feed = %s AND cursor = %s", (str(end), feed_name, str(start)))
        if statement.rowcount != 1:
            raise ConcurrentFeedError(f"another process has advanced the feed {feed_name!r} beyond {start}")
        with statement.copy("COPY ledger_writes FROM STDIN") as copy:
            for event in events:
                for write in event.writes:
                    value = write.value if isinstance(write, Put) else None
                    copy.write_row((event.transaction_id.term, event.transaction_id.version, event.time, event.principal, write.key.encode(), value))


def run_feed(client: Client, database: Connection, prefix: str, partition: tuple[int, int]) -> None:
    feed_name = f"{partition[0]}/{partition[1]} {prefix}"
    start = load_cursor(database, feed_name)
    events: list[Event] = []
    batch_bytes, deadline = 0, time.monotonic() + MAX_BATCH_SECONDS
    # Progress arrives twice a second, so the last events of a burst are stored too.
    for event in client.watch_prefix(prefix, partition=partition, after=start, include_progress=True):
        if isinstance(event, Event):
            events.append(event)
            batch_bytes += sum(len(write.key) + (len(write.value) if isinstance(write, Put) else 0) for write in event.writes)
        if (batch_bytes >= MAX_BATCH_BYTES or time.monotonic() >= deadline) and event.transaction_id != start.transaction_id:
            store_batch(database, feed_name, events, start, event.get_cursor())
            start, events, batch_bytes, deadline = event.get_cursor(), [], 0, time.monotonic() + MAX_BATCH_SECONDS


def parse_partition(text: str) -> tuple[int, int]:
    index, count = text.split("/")
    return int(index), int(count)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("database", help="PostgreSQL connection string")
    parser.add_argument("prefix")
    parser.add_argument("--credentials", required=True, help="credentials directory")
    parser.add_argument("--partition", type=parse_partition, default=(0, 1), metavar="INDEX/COUNT")
    arguments = parser.parse_args()
    try:
        with Client(load_credentials(arguments.credentials)) as feed_client, psycopg.connect(arguments.database, autocommit=True) as connection:
            run_feed(feed_client, connection, arguments.prefix, arguments.partition)
    except (LedgerError, ConcurrentFeedError, psycopg.Error, OSError, ValueError) as error:
        sys.exit(str(error))
