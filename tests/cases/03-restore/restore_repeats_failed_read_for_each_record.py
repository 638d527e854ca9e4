"""`restore` runs for hours without a message if the location cannot read a part of one object.

Input: two backups in an S3 bucket, so that the tail of the first holds the start of a chunk that the second sealed.
The server can read the first 64 KiB of that chunk's object, and closes the connection at a read of the rest.
Expected: restore ends within 60 s. "A location that does not answer is never taken for damage: the command fails" (docs/operations/backup.md#damaged-sources).
Actual: for each record that the tail can supply, it first repeats the failed read ten times, which takes 7.5 s.
CASE_CONTROL=1 leaves out the failures."""
import os

import harness
from missing_bucket_reads_as_missing_object_s3 import S3Server

READABLE_BYTES = 64 << 10


class PartlyReadableContent(bytes):
    """The server closes the connection if a range of it raises an exception."""
    failure_count = 0

    def __getitem__(self, byte_range):
        if byte_range.stop > READABLE_BYTES:
            self.failure_count += 1
            raise OSError(f"offset {READABLE_BYTES} is unreadable")
        return super().__getitem__(byte_range)


def check_behavior():
    server = S3Server()
    cluster = harness.start_cluster(1, "--chunk-size=1MiB")
    cluster.import_rows("first", 3000)
    cluster.run_client("backup", server.location)
    cluster.import_rows("second", 4000)
    cluster.run_client("backup", server.location)
    chunk_name = server.list_names(".chunk")[0]
    content = PartlyReadableContent(server.objects[chunk_name])
    if os.environ.get("CASE_CONTROL") != "1":
        server.objects[chunk_name] = content
    result = harness.run_command("restore", server.location, *cluster.get_trust_flags(), "--output-dir", cluster.directory / "restored", "--dry-run",
                                 check=False, kill_after=60)
    return result.returncode >= 0, f"after {content.failure_count} failed reads, restore has {harness.format_result(result)}"


harness.run_case(check_behavior, "restore ends within 60 s")
