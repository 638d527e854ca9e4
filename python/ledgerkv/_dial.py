"""Opens TCP and TLS connections without blocking."""

from __future__ import annotations

import math
import os
import selectors
import socket
import ssl
import threading
import time
from concurrent.futures import Future
from typing import Any, TypeAlias, cast

from ._balancer import Endpoint
from ._http import Connection, retry_until_ready
from ._steps import Steps, Wait

_AddressInfo: TypeAlias = tuple[socket.AddressFamily, socket.SocketKind, int, str, Any]


def _resolve_host(endpoint: Endpoint) -> Steps[list[_AddressInfo]]:
    """Resolves a name on another thread, so that a slow resolver delays no hedge."""
    try:
        return socket.getaddrinfo(endpoint.host, endpoint.port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        pass
    addresses: Future[list[_AddressInfo]] = Future()
    reader, writer = socket.socketpair()

    def query_resolver() -> None:
        with writer:
            try:
                addresses.set_result(socket.getaddrinfo(endpoint.host, endpoint.port, type=socket.SOCK_STREAM))
            except OSError as error:
                addresses.set_exception(error)

    with reader:
        threading.Thread(target=query_resolver, name="ledgerkv-resolver", daemon=True).start()
        yield Wait(reader, selectors.EVENT_READ)
    return addresses.result()


def _connect_address(endpoint: Endpoint, address: _AddressInfo, tls_context: ssl.SSLContext | None) -> Steps[Connection]:
    link = socket.socket(*address[:3])
    try:
        link.setblocking(False)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            link.connect(address[4])
        except BlockingIOError:
            yield Wait(link, selectors.EVENT_WRITE)
        if error_number := link.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(error_number, os.strerror(error_number))
        if tls_context:
            session_context, session, session_expiry_time = endpoint.tls_session or (None, None, math.inf)
            link = secured = tls_context.wrap_socket(link, server_hostname=endpoint.server_name, do_handshake_on_connect=False, session=session if session_context is tls_context else None)
            yield from retry_until_ready(secured, secured.do_handshake, selectors.EVENT_READ)
            return Connection(link, _check_member_certificate(secured, endpoint), _check_expiry(secured, endpoint, session_expiry_time))
        return Connection(link)
    except BaseException:
        link.close()
        raise


def _check_member_certificate(secured: ssl.SSLSocket, endpoint: Endpoint) -> frozenset[str]:
    """Returns the URIs in the certificate."""
    names = cast("tuple[tuple[str, str], ...]", (secured.getpeercert() or {}).get("subjectAltName", ()))
    uris, ledger_id = frozenset(name for kind, name in names if kind == "URI"), endpoint.required_ledger_id
    if refused_uris := uris & endpoint.refused_uris:
        raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, f"the certificate names {min(refused_uris)}, which was removed from the cluster")
    if ledger_id and not any(uri.startswith(f"ledgerkv://{ledger_id}/") for uri in uris):
        raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, f"the certificate names no node of ledger {ledger_id}")
    return uris


def _get_chain_expiry(secured: ssl.SSLSocket) -> float:
    """Returns when the first certificate of the verified chain expires."""
    # SSLSocket has get_verified_chain only from Python 3.13, and returns DER. Its _sslobj has had the method since 3.10, and decodes the fields.
    get_verified_chain = getattr(getattr(secured, "_sslobj", None), "get_verified_chain", list)
    certificates = [secured.getpeercert() or {}, *(certificate.get_info() for certificate in get_verified_chain() or ())]
    return min((ssl.cert_time_to_seconds(str(fields["notAfter"])) for fields in certificates if "notAfter" in fields), default=math.inf)


def _check_expiry(secured: ssl.SSLSocket, endpoint: Endpoint, session_expiry_time: float) -> float:
    """Returns when the server's chain expires. A resumed session has that of its first handshake, which OpenSSL neither keeps nor verifies again."""
    expiry_time = session_expiry_time if secured.session_reused else _get_chain_expiry(secured)
    if time.time() > expiry_time:
        endpoint.tls_session = None
        raise ConnectionError(f"a certificate of the resumed session expired at {time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(expiry_time))}")
    return expiry_time


def dial_endpoint(endpoint: Endpoint, tls_context: ssl.SSLContext | None) -> Steps[Connection]:
    """Tries each address of the host, beginning after the last one that failed or timed out."""
    addresses = yield from _resolve_host(endpoint)
    failure = OSError(f"host {endpoint.host} has no address")
    if failed_address := endpoint.failed_address:  # The order of the resolver can change with each query.
        addresses = sorted(addresses, key=lambda address: (address[4][:2] <= failed_address, address[4][:2]))
    for address in addresses:
        endpoint.last_address = peer_address = address[4][:2]
        try:
            connection = yield from _connect_address(endpoint, address, tls_context if endpoint.scheme == "https" else None)
        except BaseException as error:  # A timeout raises GeneratorExit.
            endpoint.record_failed_address(peer_address)
            if isinstance(error, ssl.SSLCertVerificationError) or not isinstance(error, OSError):
                raise
            failure = error
        else:
            connection.peer_address = peer_address
            return connection
    raise failure
