"""While the archive refuses a chunk, the increments stop before the end of that chunk.

Input: one node with chunks of 16 MiB, and an S3 archive behind a proxy that answers a body of more than 14 MiB with 413.
The first 4 MB are archived. During a short outage of the proxy, 13.5 MB more are committed, which seal the chunk.
Expected: after the outage, increments hold every commit, since each of them is below the limit.
While the bug is present, the rest of the chunk is left to its upload, which never succeeds.
The case needs weed. CASE_CONTROL=1 leaves out the limit."""
import contextlib
import http.client
import http.server
import os
import re
import threading

import harness

MAX_BODY_BYTES = (1000 if os.environ.get("CASE_CONTROL") else 14) << 20
VALUE_BYTES, TIMEOUT_SECONDS = 25_000, 25


class BodyLimitHandler(harness.SilentRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "PUT" and (self.server.is_unavailable or len(body) > MAX_BODY_BYTES):
            self.server.oversized_count += len(body) > MAX_BODY_BYTES
            status, headers, content = 503 if self.server.is_unavailable else 413, [("Content-Length", "0")], b""
        else:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.server.target_port, timeout=30)) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                status, headers, content = response.status, response.getheaders(), response.read()
            if response.chunked:
                headers = [header for header in headers if header[0].lower() != "transfer-encoding"] + [("Content-Length", str(len(content)))]
        with contextlib.suppress(OSError):
            self.send_response_only(status)
            for name, value in headers:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


def read_archived_version(s3_port):
    """Returns the end of the records that the objects hold without a gap."""
    listing = harness.send_http_request(s3_port, "GET", "/backups?list-type=2&prefix=archive/")[1]["text"]
    end = 0
    for first, last in sorted(sorted(map(int, pair)) for pair in re.findall(r"/(\d+)-(\d+)\.(?:chunk|increment)<", listing)):
        end = max(end, last) if first <= end + 1 else end
    return end


def write_values(cluster, value_count):
    """Returns a signed version that follows value_count incompressible values."""
    for _ in range(value_count):
        status, response = harness.send_http_request(cluster.client_ports[1], "PUT", "/v1/kv/key", os.urandom(VALUE_BYTES))
        harness.require_setup(status == 200, "a committed write", response)
    return cluster.wait_until_signed()


def check_behavior():
    with contextlib.ExitStack() as cleanup:
        s3_port = harness.start_seaweedfs(cleanup)[1]
        proxy = http.server.ThreadingHTTPServer(("127.0.0.1", harness.reserve_port()), BodyLimitHandler)
        proxy.target_port, proxy.is_unavailable, proxy.oversized_count = s3_port, False, 0
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        cluster = harness.start_cluster(1, "--insecure", "--chunk-size=16MiB", "--archive", f"s3://backups/archive?endpoint=http://127.0.0.1:{proxy.server_port}&region=test")
        version = write_values(cluster, 160)
        harness.require_setup(harness.wait_until(lambda: read_archived_version(s3_port) >= version, TIMEOUT_SECONDS), "the first increments", cluster.get_status())
        proxy.is_unavailable = True
        version = write_values(cluster, 540)
        proxy.is_unavailable = False
        is_archived = harness.wait_until(lambda: read_archived_version(s3_port) >= version, TIMEOUT_SECONDS)
        harness.require_setup(os.environ.get("CASE_CONTROL") or harness.wait_until(lambda: proxy.oversized_count, TIMEOUT_SECONDS), "a refused chunk", cluster.get_status())
        return is_archived, f"the archive ends at version {read_archived_version(s3_port)} of {version}, after {proxy.oversized_count} refused uploads"


harness.run_case(check_behavior, "increments hold every commit")
