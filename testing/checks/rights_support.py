"""What the checks of rights share: the manual's schema and policy, tokens with groups, and a mock provider."""

from typing import Any

from http_support import write
from varve import Peer

# The policy of docs/operating/rights.md, word for word.


def saved(peer: Peer, data: list[Any]) -> dict[str, Any]:
    reply = write(peer, data)
    if reply.status != 200:
        raise RuntimeError(f"a write of the set-up gave {reply}")
    return reply.body
