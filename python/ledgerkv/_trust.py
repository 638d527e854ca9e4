"""Keeps the trusted CAs of a running client equal to its ca.crt."""

from __future__ import annotations

import contextlib
import math
import ssl
import tempfile
import time
from pathlib import Path

from ._files import read_text_file

# The longest time for which an open connection is used without a read of ca.crt.
CHECK_INTERVAL_SECONDS = 1.0


def create_tls_context(authority_pem: str | None = None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if authority_pem is None:
        context.load_default_certs()
    else:
        context.load_verify_locations(cadata=authority_pem.encode("ascii", "ignore").decode())
    return context


def _get_next_expiry(context: ssl.SSLContext) -> float:
    expiries = (ssl.cert_time_to_seconds(str(authority["notAfter"])) for authority in context.get_ca_certs())
    return min((expiry for expiry in expiries if expiry >= time.time()), default=math.inf)


class AuthorityFile:
    """Replaces the context when ca.crt changes or one of its CAs expires, since a context can neither drop a CA nor verify a connection again.

    The client certificate stays the first one: another may belong to another principal, under which a retry would execute again.
    """

    def __init__(self, directory: Path, authority_pem: str, context: ssl.SSLContext, has_certificate: bool) -> None:
        self.initial_context = context
        self._directory = directory
        self._key_pair = self._read_key_pair() if has_certificate else None
        # Replaced as a whole, so that threads need no lock.
        self._state = (authority_pem, context, _get_next_expiry(context))
        self._read_time = time.monotonic()

    def get_context(self, max_age_seconds: float) -> ssl.SSLContext:
        """Keeps the previous CAs while the file is unreadable or holds none."""
        previous_pem, context, expiry_time = self._state
        if time.monotonic() - self._read_time < max_age_seconds and time.time() <= expiry_time:
            return context
        self._read_time = time.monotonic()
        candidates = [previous_pem]
        with contextlib.suppress(OSError, ValueError):
            candidates.insert(0, read_text_file(self._directory / "ca.crt").strip() or previous_pem)
        for authority_pem in candidates:
            if authority_pem == previous_pem and time.time() <= expiry_time:
                break
            with contextlib.suppress(OSError, ValueError):
                created = create_tls_context(authority_pem)
                self._load_key_pair(created)
                self._state = (authority_pem, created, _get_next_expiry(created))
                return created
        return context

    def _read_key_pair(self) -> bytes:
        return b"\n".join((self._directory / name).read_bytes() for name in ("client.crt", "client.key"))

    def _load_key_pair(self, context: ssl.SSLContext) -> None:
        if self._key_pair is None:
            return
        with contextlib.suppress(OSError):
            context.load_cert_chain(self._directory / "client.crt", self._directory / "client.key")
            if self._read_key_pair() == self._key_pair:
                return
        # The ssl module loads a key only from a file. Only this user can enter the directory.
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "client.pem"
            path.write_bytes(self._key_pair)
            context.load_cert_chain(path)
