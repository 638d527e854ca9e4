"""Reads small text files, and creates files and directories that survive a power loss."""

import codecs
import errno
import os
import struct
import sys
from pathlib import Path

if sys.platform != "win32":
    import fcntl

MAX_TEXT_FILE_BYTES = 1 << 20
# F_OFD_SETLK of Linux, which some builds of Python do not name.
SET_OPEN_FILE_LOCK = 37


def read_text_file(path: Path, encoding: str = "") -> str:
    """Without an encoding, accepts the byte order marks and UTF-16 that Windows programs write."""
    with path.open("rb") as file:
        content = file.read(MAX_TEXT_FILE_BYTES + 1)
    if len(content) > MAX_TEXT_FILE_BYTES:
        raise ValueError(f"{path} exceeds the limit of {MAX_TEXT_FILE_BYTES} bytes")
    return content.decode(encoding or ("utf-16" if content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8-sig"), "replace")


def lock_file(descriptor: int) -> None:
    """Fails if another open file has the lock. Closing descriptor releases it."""
    if sys.platform == "win32":
        raise OSError("an outbox needs Linux or macOS")
    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)


def unlock_file(descriptor: int) -> None:
    """Also ends the lock of each forked child that has inherited descriptor."""
    if sys.platform != "win32":
        fcntl.flock(descriptor, fcntl.LOCK_UN)


def set_marker_lock(descriptor: int, is_locked: bool) -> None:
    """Takes or releases a lock that conflicts with the POSIX lock of the Java outbox, which cannot lock a directory.

    Unlike that one, it belongs to the open file, so it survives the closing of another descriptor. On macOS, flock is such a lock.
    Only a conflict is an error, because a file system may lack these locks.
    """
    try:
        if sys.platform == "linux":
            # After its type, a struct flock for the whole file has only zeros.
            fcntl.fcntl(descriptor, SET_OPEN_FILE_LOCK, struct.pack("h62x", fcntl.F_WRLCK if is_locked else fcntl.F_UNLCK))
        else:
            (lock_file if is_locked else unlock_file)(descriptor)
    except OSError as error:
        if error.errno in (errno.EAGAIN, errno.EACCES):
            raise


def sync_file(descriptor: int) -> None:
    if sys.platform == "darwin":
        fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)  # Its fsync leaves the data in the drive's cache.
    else:
        os.fsync(descriptor)


def sync_directory(path: Path) -> None:
    if sys.platform != "win32":
        descriptor = os.open(path, os.O_RDONLY)
        try:
            sync_file(descriptor)
        finally:
            os.close(descriptor)


def create_directory(path: Path) -> None:
    """Creates the absolute path and its missing ancestors."""
    if not path.exists():
        create_directory(path.parent)
        path.mkdir(0o700, exist_ok=True)
        sync_directory(path.parent)


def replace_file(path: Path, temporary_suffix: str, content: bytes, mode: int) -> None:
    """Creates or replaces path atomically."""
    temporary_path = path.with_name(path.name + temporary_suffix)
    try:
        with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, mode), "wb") as file:
            file.write(content)
            file.flush()
            sync_file(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)
