"""The file that holds the disk space which the sender of an outbox needs.

The free space that a file system reports is no substitute: it omits quotas, and a copy-on-write file system cannot write all of it.
"""

import contextlib
import errno
import os
from collections.abc import Callable, Iterator
from pathlib import Path

RESERVE_NAME = "outbox.reserve"
# Covers the batch and acknowledgement records of one pending entry.
ENTRY_RESERVE_BYTES = 384
# Covers the file that replaces an empty log.
BASE_RESERVE_BYTES = 16 << 10
RESERVE_BLOCK_BYTES = 4 << 10
# The reserve is half as large as the log up to this size, because btrfs can need megabytes of metadata space for a write or a rename.
MAX_METADATA_RESERVE_BYTES = 4 << 20


def is_disk_full(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


class SpaceReserve:
    """Invariant: entries are written only while the file is complete, so deleting it frees the space to send them."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / RESERVE_NAME

    def allocate_space(self, pending_count: int, log_bytes: int, appended_bytes: int) -> None:
        """Includes appended_bytes, because opening writes an interrupted append again. A power loss only frees the space, so nothing is synced."""
        needed_bytes = BASE_RESERVE_BYTES + max(pending_count * ENTRY_RESERVE_BYTES, min(log_bytes // 2, MAX_METADATA_RESERVE_BYTES)) + appended_bytes
        descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            size_bytes = os.fstat(descriptor).st_size
            while size_bytes < needed_bytes:
                # Random bytes cannot be compressed or deduplicated.
                size_bytes += os.pwrite(descriptor, os.urandom(RESERVE_BLOCK_BYTES), size_bytes)
        finally:
            os.close(descriptor)

    def release_space(self) -> None:
        with contextlib.suppress(OSError):  # The next write reports a lack of space.
            self._path.unlink()

    @contextlib.contextmanager
    def release_if_full(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if is_disk_full(error):
                self.release_space()
            raise

    def retry_if_full(self, write: Callable[[], object]) -> None:
        """Calls write, and on a full disk again with the space of the reserve."""
        try:
            with self.release_if_full():
                write()
        except OSError as error:
            if not is_disk_full(error):
                raise
            write()
