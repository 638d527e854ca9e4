"""Keeps the trusted CAs of a running client equal to its ca.crt."""

from __future__ import annotations

import contextlib
import math
import ssl
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from ._files import read_text_file
from ._pem import PEM_ENCODING, split_pem_blocks

# The longest time for which an open connection is used without a read of ca.crt.
CHECK_INTERVAL_SECONDS = 1.0


def create_tls_context(authority_pem: str | None = None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if authority_pem is None:
        context.load_default_certs()
    else:
        normalized = "".join(split_pem_blocks(authority_pem, "ca.crt"))
        if "BEGIN TRUSTED CERTIFICATE" in normalized:
            raise ValueError('ca.crt: a PEM block has the type "TRUSTED CERTIFICATE", expected CERTIFICATE; convert it with "openssl x509"')
        if not normalized:
            raise ValueError("ca.crt holds no PEM certificate")
        context.load_verify_locations(cadata=normalized)
    return context


class KeyPair:
    """The first content of client.crt and client.key. A running client never presents another pair."""

    def __init__(self, directory: Path) -> None:
        self._paths = (directory / "client.crt", directory / "client.key")
        self._content = self._read_files()
        self._normalized = ""
        self._needs_normalization = False
        for path, text in zip(self._paths, self._content):
            # OpenSSL itself accepts CRLF and a leading UTF-8 byte order mark.
            readable_text = "\n" + text.lstrip("\xef\xbb\xbf").replace("\r\n", "\n") + "\n"
            for block in split_pem_blocks(text, path.name):
                self._normalized += block
                self._needs_normalization |= "\n" + block not in readable_text

    def create_context(self, authority_pem: str | None) -> ssl.SSLContext:
        """Loads one pair into a context, and never a second: OpenSSL keeps a pair for each key type, and may present either."""
        with contextlib.suppress(OSError):
            if not self._needs_normalization and self._is_unchanged():
                context = create_tls_context(authority_pem)
                context.load_cert_chain(*self._paths)
                if self._is_unchanged():
                    return context
        context = create_tls_context(authority_pem)
        # The ssl module loads a key only from a file. Only this user can enter the directory.
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "client.pem"
            path.write_bytes(self._normalized.encode())
            context.load_cert_chain(path)
        return context

    def _is_unchanged(self) -> bool:
        """Reports False for a named pipe, since opening it again would block."""
        return all(path.is_file() for path in self._paths) and self._read_files() == self._content

    def _read_files(self) -> list[str]:
        return [path.read_bytes().decode(PEM_ENCODING) for path in self._paths]


def _get_next_expiry(context: ssl.SSLContext) -> float:
    expiries = (ssl.cert_time_to_seconds(str(authority["notAfter"])) for authority in context.get_ca_certs())
    return min((expiry for expiry in expiries if expiry >= time.time()), default=math.inf)


class AuthorityFile:
    """Replaces the context when ca.crt changes or one of its CAs expires, since a context can neither drop a CA nor verify a connection again."""

    def __init__(self, path: Path, authority_pem: str, context: ssl.SSLContext, create_context: Callable[[str], ssl.SSLContext]) -> None:
        self.initial_context = context
        self._path = path
        self._create_context = create_context
        # Replaced as a whole, so that threads need no lock.
        self._state = (authority_pem, context, _get_next_expiry(context))
        self._read_time = time.monotonic()

    def get_context(self, max_age_seconds: float) -> ssl.SSLContext:
        """Keeps the previous CAs while the file is unreadable, is damaged or holds none."""
        previous_pem, context, expiry_time = self._state
        if time.monotonic() - self._read_time < max_age_seconds and time.time() <= expiry_time:
            return context
        self._read_time = time.monotonic()
        candidates = [previous_pem]
        with contextlib.suppress(OSError, ValueError):
            if self._path.is_file():  # Opening a named pipe again would block.
                candidates.insert(0, read_text_file(self._path, PEM_ENCODING).strip() or previous_pem)
        for authority_pem in candidates:
            if authority_pem == previous_pem and time.time() <= expiry_time:
                break
            with contextlib.suppress(OSError, ValueError):
                created = self._create_context(authority_pem)
                self._state = (authority_pem, created, _get_next_expiry(created))
                return created
        return context
