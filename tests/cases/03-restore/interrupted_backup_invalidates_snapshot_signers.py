"""Input: "backup --skip-history" succeeds. Two of the three nodes are then replaced, and the next run fails when it stores its
first chunk, because the S3 server is out of space.
Expected: an interrupted run leaves the earlier backups valid (docs/operations/backup.md#backing-up).
Actual: the failed run has stored the new handovers, but no snapshot that the new voters signed. The only snapshot is then
"signed by 1 of the 3 current voters", and restore fails with or without --to.
CASE_CONTROL=1 leaves out the replacements; the second run fails in the same way."""
import json
import os
import urllib.parse

from harness import SilentRequestHandler, format_result, require_setup, run_case, start_cluster, start_http_server


class BucketHandler(SilentRequestHandler):
    """An S3 bucket in memory. While is_full is set, it refuses chunks and tails."""
    protocol_version, objects, is_full = "HTTP/1.1", {}, False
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
        elif self.command == "PUT" and self.is_full and key.endswith((".chunk", ".open")):
            self.send_answer(507, b"<Error><Code>InsufficientStorage</Code></Error>")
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


def replace_member(cluster, old_id):
    new_id = max(cluster.client_ports) + 1
    cluster.run_client("member", "replace", old_id, "--cluster-dir", cluster.config_directory, *cluster.reserve_address_flags(new_id))
    cluster.start_nodes(new_id)
    cluster.node_ids = [node_id for node_id in cluster.node_ids if node_id != old_id] + [new_id]
    cluster.run_client("member", "list", "--wait=30s")
    cluster.kill_nodes(old_id)


def check_earlier_backup():
    location = f"s3://bucket/backups?endpoint=http://127.0.0.1:{start_http_server(BucketHandler)}&region=test"
    cluster = start_cluster(3, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=200")
    cluster.import_rows("early", 700)
    first_run = json.loads(cluster.run_client("backup", location, "--skip-history", "--json").stdout)
    if os.environ.get("CASE_CONTROL") != "1":
        for node_id in (3, 2):
            replace_member(cluster, node_id)
    cluster.import_rows("late", 700)
    restore_flags = ["--dry-run", "--insecure", "--to", first_run["signed_version"]]
    cluster.run_restore(location, *restore_flags)

    BucketHandler.is_full = True
    second_run = cluster.run_client("backup", location, "--skip-history", check=False)
    require_setup(second_run.returncode == 1 and "507" in second_run.stderr, "the second run fails with status 507", format_result(second_run))
    result = cluster.run_restore(location, *restore_flags, check=False)
    return result.returncode == 0, f"restore of the first backup has {format_result(result)}"


run_case(check_earlier_backup, "the first backup restores after the failed run, as it did before")
