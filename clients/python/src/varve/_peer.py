"""HTTP to one peer."""

import json
import os
import ssl
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from urllib.parse import urlsplit

from varve import _codec
from varve._errors import NotSentError, UnauthorizedError, UnavailableError, VarveError, from_reply
from varve._trust import Trust

_CONNECT_SECONDS = 2.0
_GRACE_SECONDS = 2.0  # A peer stops a read one second after its limit, and then has to say so.
_CODES = {
    400: ("invalid",),
    401: ("unauthorized",),
    403: ("forbidden",),
    409: ("conflict",),
    410: ("lost-history",),
    413: ("too-large",),
    500: ("corrupt", "gone", "fenced", "internal"),
    503: ("not-ready", "unavailable", "overloaded"),
    504: ("unknown-outcome", "timeout"),
}
"""What a peer says of a call. Its 404 and 405 are not here: they mean that the URL or a proxy's route is wrong."""


class NoReplyError(UnavailableError):
    """The request may have reached a peer, and no whole reply came."""


class UntrustedError(NotSentError):
    """A peer's certificate was refused. Another peer may do, but waiting does not help."""


class Peer:
    """Keeps a socket for each call that has been under way at once. Thread-safe."""

    def __init__(self, url: str, token: Callable[[], str], trust: Trust | None) -> None:
        self._url = url
        self._parts = urlsplit(url.rstrip("/"))
        if self._parts.scheme not in ("http", "https") or not self._parts.hostname:
            raise ValueError(f"{url!r} is not a URL such as https://10.0.0.7:7400")
        self._address = (self._parts.hostname, self._parts.port or (443 if self._parts.scheme == "https" else 80))
        self._token = token
        self._trust = trust if self._parts.scheme == "https" else None
        # By process, since a fork that used its parent's sockets could read its parent's replies.
        self._idle: defaultdict[int, list[HTTPConnection]] = defaultdict(list)
        self.is_stale = False
        """Whether its last reply said that it may lack what others have written."""

    def is_sound(self) -> bool:
        try:
            self.call("/health", None, 0)
        except VarveError:
            return False
        return not self.is_stale

    def call(self, path: str, body: bytes | None, timeout: float) -> bytes:
        with self.open(path, body, timeout) as response:
            return response.read()

    @contextmanager
    def open(self, path: str, body: bytes | None, timeout: float) -> Iterator[HTTPResponse]:
        """Makes one request, and gives its reply if that is a success. The reply must be read to its end."""
        headers = {
            "Authorization": "Bearer " + self._current_token(),
            "Content-Type": _codec.MEDIA_TYPE,
            "Accept": _codec.MEDIA_TYPE,
            "Varve-Pulse": "true",
        }
        tls = self._trust.context() if self._trust else None
        connection = self._reuse(tls) or self._connect(tls)
        try:
            connection.sock.settimeout(timeout + _GRACE_SECONDS)
            connection.request("GET" if body is None else "POST", self._parts.path + path, body, headers)
            with connection.getresponse() as response:
                self.is_stale = "Varve-Stale" in response.headers
                refusal = None if response.status == 200 else self._refusal(response)
                if refusal is None:
                    yield response
        except BaseException as error:
            connection.close()
            if isinstance(error, OSError | HTTPException):
                # A firewall that has forgotten this socket has forgotten the idle ones too.
                self.close()
                raise NoReplyError(f"no whole reply from {self._url}: {error}") from None
            raise
        self._idle[os.getpid()].append(connection)
        if refusal:
            raise refusal

    def close(self) -> None:
        while connection := self._reuse(None):
            connection.close()

    def _current_token(self) -> str:
        try:
            token = self._token()
        except Exception as error:
            raise NotSentError(f"the token function failed: {error!r}") from error
        if not (isinstance(token, str) and token.isascii() and token.strip().isprintable()):
            raise UnauthorizedError("the token is not one line of ASCII text")
        return token.strip()

    def _reuse(self, tls: ssl.SSLContext | None) -> HTTPConnection | None:
        while True:
            try:
                connection = self._idle[os.getpid()].pop()
            except IndexError:
                return None
            if _is_open(connection) and (tls is None or getattr(connection.sock, "context", None) is tls):
                return connection
            connection.close()

    def _connect(self, tls: ssl.SSLContext | None) -> HTTPConnection:
        connection = (
            HTTPSConnection(*self._address, timeout=_CONNECT_SECONDS, context=tls)
            if self._parts.scheme == "https"
            else HTTPConnection(*self._address, timeout=_CONNECT_SECONDS)
        )
        try:
            connection.connect()
        except ssl.SSLCertVerificationError as error:
            raise UntrustedError(f"{self._url} is not trusted, so check ca_file: {error.verify_message}") from None
        except OSError as error:
            raise NotSentError(f"cannot connect to {self._url}: {error}") from None
        return connection

    def _refusal(self, response: HTTPResponse) -> VarveError:
        body = response.read()
        try:
            is_from_peer = json.loads(body)["error"]["code"] in _CODES[response.status]
            error = from_reply(_codec.decode(body)["error"]) if is_from_peer else None
        except (ValueError, LookupError, TypeError):
            error = None
        if error is None:
            return NoReplyError(f"no peer answered the call at {self._url}: {response.status} {response.reason}")
        return error


def _is_open(connection: HTTPConnection) -> bool:
    """A write into a socket that the peer has already closed would have an unknown outcome, for no reason."""
    if connection.sock is None:
        return False
    connection.sock.settimeout(0)
    try:
        connection.sock.recv(1)
    except OSError as error:
        return isinstance(error, BlockingIOError | ssl.SSLWantReadError)
    return False
