"""A bulk load exceeds max_lag although the archive accepts more than the documented 10 MiB/s.

Input: three nodes with default settings, and an S3 archive behind one link that carries 14 MiB/s of uploads. A client writes
incompressible values of 500 kB, at most 30 MB/s. There are no small transactions, and no node has a fault.
Expected: each commit is archived within 10 s, "during bulk loads" too (docs/internals/archive.md#the-bound-on-the-lag).
While the bug is present, a chunk repeats the bytes of its increments, and the takeovers send further copies over the same link.
The case needs weed. CASE_CONTROL=1 leaves out the link's limit."""
import contextlib
import http.client
import json
import os
import re
import socket
import threading
import time

import harness

LINK_BYTES_PER_SECOND = (1000 if os.environ.get("CASE_CONTROL") else 14) << 20
MIN_BYTES_PER_SECOND = 10 << 20
VALUE_BYTES, WRITER_COUNT, WRITE_INTERVAL_SECONDS = 500_000, 3, 0.05
LOAD_SECONDS, MAX_LAG_SECONDS = 30, 10


class SharedLink:
    """A TCP proxy whose connections share one limit for uploads. Responses and small requests are not delayed."""

    def __init__(self, target_port):
        self.port, self.target_port = harness.reserve_port(), target_port
        self.listener = socket.create_server(("127.0.0.1", self.port))
        self.lock, self.idle_at, self.transfers, self.uploads = threading.Lock(), 0, [], []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.target_port))
            for arguments in (client, server, True), (server, client, False):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source, destination, is_upload):
        with contextlib.suppress(OSError):
            while content := source.recv(256 << 10):
                if is_upload and (match := re.match(rb"PUT \S*/0*(\d+)-0*(\d+)\.(chunk|increment) ", content)):
                    self.uploads.append((time.monotonic(), f"{match[3].decode()} {min(map(int, match.group(1, 2)))}-{max(map(int, match.group(1, 2)))}"))
                if is_upload and len(content) > 4000:
                    with self.lock:
                        self.idle_at = due_at = max(self.idle_at, time.monotonic() - 0.05) + len(content) / LINK_BYTES_PER_SECOND
                    time.sleep(max(0, due_at - time.monotonic()))
                    self.transfers.append((time.monotonic(), len(content)))
                destination.sendall(content)
        for connection in source, destination:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def read_archived_version(s3_port):
    """Returns the end of the records that the objects hold without a gap. Increments are listed before chunks, which replace them."""
    listing = harness.send_http_request(s3_port, "GET", "/backups?list-type=2&prefix=archive/")[1]["text"]
    end = 0
    for first, last in sorted(sorted(map(int, pair)) for pair in re.findall(r"/(\d+)-(\d+)\.(?:chunk|increment)<", listing)):
        end = max(end, last) if first <= end + 1 else end
    return end


def check_behavior():
    with contextlib.ExitStack() as cleanup:
        s3_port = harness.start_seaweedfs(cleanup)[1]
        link = SharedLink(s3_port)
        cluster = harness.start_cluster(3, "--insecure", "--archive", f"s3://backups/archive?endpoint=http://127.0.0.1:{link.port}&region=test")
        signed_version = cluster.wait_until_signed()
        harness.require_setup(harness.wait_until(lambda: read_archived_version(s3_port) >= signed_version, 15), "a first increment", cluster.get_status())
        commits, started_at = [], time.monotonic()

        def write_values(key):
            while (sent_at := time.monotonic()) < started_at + LOAD_SECONDS:
                with contextlib.suppress(OSError, KeyError, http.client.HTTPException):
                    connection = http.client.HTTPConnection("127.0.0.1", cluster.client_ports[1], timeout=10)
                    connection.request("PUT", "/v1/kv/" + key, os.urandom(VALUE_BYTES))
                    version = harness.parse_version(json.load(connection.getresponse())["transaction_id"])
                    commits.append((time.monotonic(), version))
                time.sleep(max(0, sent_at + WRITE_INTERVAL_SECONDS - time.monotonic()))

        for index in range(WRITER_COUNT):
            threading.Thread(target=write_values, args=(f"key-{index}",), daemon=True).start()
        peak_lag, peak_at, archived_version = 0, started_at, 0
        while (now := time.monotonic()) < started_at + LOAD_SECONDS:
            archived_version = max(archived_version, read_archived_version(s3_port))
            lag = now - min((committed_at for committed_at, version in list(commits) if version > archived_version), default=now)
            peak_lag, peak_at = max((peak_lag, peak_at), (lag, now))
            time.sleep(0.5)
        harness.require_setup(len(commits) * VALUE_BYTES > 150e6, "more than 150 MB of commits", len(commits))
        carried_rate = sum(size for sent_at, size in link.transfers if peak_at - peak_lag <= sent_at <= peak_at) / max(peak_lag, 1)
        harness.require_setup(peak_lag <= MAX_LAG_SECONDS or carried_rate >= MIN_BYTES_PER_SECOND, "the link carries 10 MiB/s during the peak lag",
                              f"{carried_rate / 2**20:.1f} MiB/s, and a lag of {peak_lag:.1f} s")
        reported_lags = [cluster.get_status(node_id)["archive"]["lag_seconds"] for node_id in cluster.node_ids]
        uploads = ", ".join(f"{name} at {sent_at - started_at:.1f} s" for sent_at, name in link.uploads if sent_at > started_at)
        return peak_lag <= MAX_LAG_SECONDS, (
            f"the peak lag is {peak_lag:.1f} s, during which the archive accepted {carried_rate / 2**20:.1f} MiB/s; {len(commits) * VALUE_BYTES / 1e6:.0f} MB were committed; "
            f"the nodes report {reported_lags} s" + (f"; uploads: {uploads}" if peak_lag > MAX_LAG_SECONDS else ""))


harness.run_case(check_behavior, "each commit is archived within 10 s")
