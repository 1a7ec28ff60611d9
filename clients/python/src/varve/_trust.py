"""Which certificates a connection accepts."""

import ssl
from os import PathLike
from pathlib import Path

from varve._errors import NotSentError


class Trust:
    """Follows the file of revocations as it changes. Thread-safe."""

    def __init__(self, ca_file: str | PathLike[str] | None, crl_file: str | PathLike[str] | None) -> None:
        self._ca_file = Path(ca_file).absolute() if ca_file else None
        self._crl_file = Path(crl_file).absolute() if crl_file else None
        self._loaded = self._revocations(), self._load()

    def context(self) -> ssl.SSLContext:
        """Returns the same object for as long as the revocations are the same."""
        known, context = self._loaded
        try:
            if (revocations := self._revocations()) != known:
                context = self._load()
                self._loaded = revocations, context
        except OSError as error:
            raise NotSentError(f"cannot read crl_file {self._crl_file} with its ca_file: {error}") from None
        return context

    def _revocations(self) -> bytes:
        return self._crl_file.read_bytes() if self._crl_file else b""

    def _load(self) -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=self._ca_file)
        if self._crl_file:
            context.load_verify_locations(self._crl_file)
            context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
        return context
