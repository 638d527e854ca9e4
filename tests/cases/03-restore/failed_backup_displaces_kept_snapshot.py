"""The snapshot of a failed run counts among --keep-snapshots, so the next run deletes the previous completed backup's snapshot.

Input: a job runs "backup --skip-history --keep-snapshots=2" three times. The second run fails, because the S3 server is out of space.
Expected: an interrupted run leaves the earlier backups valid (docs/operations/backup.md#backing-up), so both completed backups are restorable.
Actual: the failed run has stored the description of its snapshot, but no record. The third run keeps that unusable
snapshot and deletes that of the first run, which can then never be restored.
CASE_CONTROL=1 leaves out the failed run."""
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


def import_signed_rows(cluster, prefix):
    """The second checkpoint gives the nodes time to flush the last snapshot point."""
    cluster.import_rows(prefix, 700)
    cluster.wait_until_signed()
    cluster.wait_until_signed()


def check_earlier_backup():
    location = f"s3://bucket/backups?endpoint=http://127.0.0.1:{start_http_server(BucketHandler)}&region=test"
    backup_arguments = ["backup", location, "--skip-history", "--keep-snapshots=2", "--json"]
    cluster = start_cluster(3, "--insecure", "--chunk-size=16KiB", "--snapshot-interval=200")
    import_signed_rows(cluster, "first")
    first_run = json.loads(cluster.run_client(*backup_arguments).stdout)
    require_setup(first_run["first_copied_version"] > 1, "the first run stores a snapshot and omits the earlier records", first_run)
    restore_flags = ["--dry-run", "--insecure", "--to", first_run["signed_version"]]

    import_signed_rows(cluster, "second")
    if os.environ.get("CASE_CONTROL") != "1":
        BucketHandler.is_full = True
        second_run = cluster.run_client(*backup_arguments, check=False)
        require_setup(second_run.returncode == 1 and "507" in second_run.stdout + second_run.stderr, "the second run fails with status 507", format_result(second_run))
        BucketHandler.is_full = False
    cluster.run_restore(location, *restore_flags)

    import_signed_rows(cluster, "third")
    cluster.run_client(*backup_arguments)
    result = cluster.run_restore(location, *restore_flags, check=False)
    descriptions = [name.rpartition("/")[2] for name in sorted(BucketHandler.objects) if "/snapshots/" in name and name.endswith(".json")]
    return result.returncode == 0, f"the location has the snapshots {descriptions}; restore of the first backup has {format_result(result)}"


run_case(check_earlier_backup, "--keep-snapshots=2 keeps the snapshots of the two completed backups")
