"""Where a cluster is, how to trust it and how to authenticate to it."""

from __future__ import annotations

import os
import ssl
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from ._codec import check_string
from ._files import read_text_file
from ._pem import PEM_ENCODING
from ._trust import AuthorityFile, KeyPair, create_tls_context


@dataclass(frozen=True)
class Credentials:
    endpoints: Sequence[str]
    """Client URLs, such as https://db1:7401."""
    ledger_id: str | None = None
    """The only ledger whose nodes may answer. The default is that of the first response."""
    token: str | None = field(default=None, repr=False)
    """A bearer token. It is sent over plain HTTP only to loopback."""
    tls_context: ssl.SSLContext | None = None
    """May hold a client certificate. The default trusts the system's roots."""
    members_file: Path | None = None
    """Keeps the discovered members across restarts."""
    _authority: AuthorityFile | None = field(default=None, repr=False, compare=False)


def load_credentials(directory: str | os.PathLike[str]) -> Credentials:
    """Reads a credentials directory, as `ledgerkv init` and `ledgerkv principal add` write it. A running client follows the changes of ca.crt."""
    names = set(os.listdir(directory))
    path = Path(check_string("directory", os.fspath(directory))).absolute()

    def read_file(name: str, encoding: str = "") -> str | None:
        text = read_text_file(path / name, encoding).strip() if name in names else None
        if text == "":
            raise ValueError(f"{path / name} is empty")
        return text

    if not names & {"ca.crt", "endpoints", "token", "client.crt"}:
        raise ValueError(f"{path} has none of the files ca.crt, endpoints, token and client.crt")
    try:
        authority_pem = read_file("ca.crt", PEM_ENCODING)
        create_context: Callable[[str | None], ssl.SSLContext] = create_tls_context
        if names & {"client.crt", "client.key"}:
            create_context = KeyPair(path).create_context
        context = create_context(authority_pem)
        authority = AuthorityFile(path / "ca.crt", authority_pem, context, create_context) if authority_pem else None
    except (OSError, ValueError) as error:
        raise ValueError(f"load ca.crt, client.crt and client.key of {path}: {error}") from error
    return Credentials((read_file("endpoints") or "").split(), read_file("ledger_id"), read_file("token"), context, path / "discovered.json", authority)
