"""Input: two intact runs of "backup --skip-history" in an S3 bucket. During "restore", the server answers one read of a
snapshot file with 503 SlowDown.
Expected: restore repeats the request, as it does for chunks, or fails without a verdict on the source.
Actual: restore abandons the newest snapshot for an older one, reports "records are damaged or missing", and advises a --to
that loses every write after the first run.
CASE_CONTROL=1 leaves out the 503."""
import json
import os
import urllib.parse

from harness import SilentRequestHandler, format_result, parse_version, run_case, start_cluster, start_http_server


class BucketHandler(SilentRequestHandler):
    """An S3 bucket in memory. It answers the next failure_count reads of snapshot files with 503."""
    protocol_version, objects, failure_count = "HTTP/1.1", {}, 0
    disable_nagle_algorithm = True

    def send_answer(self, status, body=b"", headers=()):
        self.send_response(status)
        for name, value in (("Content-Length", len(body)), ("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT"), ("ETag", '"0"'), *headers):
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def handle_request(self):
        url = urllib.parse.urlsplit(self.path)
        query, key = dict(urllib.parse.parse_qsl(url.query)), url.path.removeprefix("/bucket").removeprefix("/")
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if "list-type" in query:
            entries = [f"<Contents><Key>{name}</Key><Size>{len(content)}</Size><LastModified>2020-01-01T00:00:00.000Z</LastModified></Contents>"
                       for name, content in sorted(self.objects.items()) if name > query.get("start-after", "") and name.startswith(query.get("prefix", ""))]
            self.send_answer(200, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode())
        elif self.command == "GET" and self.failure_count > 0 and "/snapshot-files/" in key:
            BucketHandler.failure_count -= 1
            self.send_answer(503, b"<Error><Code>SlowDown</Code></Error>")
        elif self.command == "PUT":
            self.objects.setdefault(key, body)
            self.send_answer(200)
        elif self.command == "DELETE":
            self.objects.pop(key, None)
            self.send_answer(204)
        elif (content := self.objects.get(key)) is None:
            self.send_answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        elif "Range" in self.headers:
            first, last = self.headers["Range"].removeprefix("bytes=").split("-")
            part = content[int(first):int(last or len(content)) + 1]
            self.send_answer(206, part, [("Content-Range", f"bytes {first}-{int(first) + len(part) - 1}/{len(content)}")])
        else:
            self.send_answer(200, content)

    do_DELETE = do_GET = do_HEAD = do_PUT = handle_request


def check_restore():
    location = f"s3://bucket/backups?endpoint=http://127.0.0.1:{start_http_server(BucketHandler)}&region=test"
    cluster = start_cluster(1, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=200")
    for prefix in ("early", "late"):
        cluster.import_rows(prefix, 1000)
        last_run = json.loads(cluster.run_client("backup", location, "--skip-history", "--json").stdout)
    cluster.run_restore(location, "--dry-run", "--insecure")

    BucketHandler.failure_count = 0 if os.environ.get("CASE_CONTROL") == "1" else 1
    result = cluster.run_restore(location, "--dry-run", "--insecure", "--json", check=False)
    if result.returncode == 0:
        kept_version = parse_version(json.loads(result.stdout)["parent"]["transaction_id"])
        return kept_version == last_run["signed_version"], f"restore keeps version {kept_version} of {last_run['signed_version']}"
    passed = "damaged" not in result.stderr and "--to" not in result.stderr
    return passed, f"the backup reaches version {last_run['signed_version']}, and restore has {format_result(result)}"


run_case(check_restore, "restore keeps every record, or fails without calling the backup damaged")
