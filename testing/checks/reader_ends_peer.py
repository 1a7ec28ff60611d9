#!/usr/bin/env python3
"""No request within docs/limits.md makes a peer exit while it is parsed or written to the read log."""

import http.client
import json
from collections.abc import Callable, Iterator

from http_support import BROKEN, Findings, add_token, casualties, health, run, seconds_until
from varve import Peer, cli, cluster

JSON, EDN = "application/json", "application/edn"


def tiny_decimal(large: bool) -> Iterator[tuple[str, str]]:
    yield JSON, '{"entity": %s, "pattern": ["*"]}' % ("1e-999999999" if large else "1e-9")


def many_decimals(large: bool) -> Iterator[tuple[str, str]]:
    yield JSON, '{"entity": [%s], "pattern": ["*"]}' % ",".join(["1e-1000"] * (300_000 if large else 3))


def control_characters(large: bool) -> Iterator[tuple[str, str]]:
    yield EDN, '{:entity "%s" :pattern [*]}' % ("\x01" * (16_000_000 if large else 16))


def long_keys(large: bool) -> Iterator[tuple[str, str]]:
    for call in range(500 if large else 5):
        yield JSON, json.dumps({f"{call}-{key}".ljust(49_000, "x"): 1 for key in range(20)})


LOADS: dict[str, Callable[[bool], Iterator[tuple[str, str]]]] = {
    "one pull of 42 bytes with the number 1e-999999999": tiny_decimal,
    "one pull of 2 MB with many times 1e-1000": many_decimals,
    "one pull of 16 MB of control characters": control_characters,
    "500 refused pulls of 1 MB, one after another, with long unknown fields": long_keys,
}


def statuses(url: str, token: str, requests: Iterator[tuple[str, str]]) -> list[int]:
    seen = []
    for media_type, body in requests:
        peer = Peer(url, token)
        try:
            peer.connection.request("POST", "/v1/pull", body.encode(), peer.headers | {"Content-Type": media_type})
            seen.append(peer.connection.getresponse().status)
        except (OSError, http.client.HTTPException):
            return [*seen, BROKEN]
        finally:
            peer.connection.close()
    return seen


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        url, token = running.nodes("peer")[0]["url"], add_token(running, "auditor", "read")
        for what, load in LOADS.items():
            findings.control(
                set(statuses(url, token, load(False))) <= {200, 400}, f"a small form of {what} gets a reply"
            )
            seen = statuses(url, token, load(True))
            died = BROKEN in seen or seconds_until(lambda: health(url) != 200, 2) is not None
            lost = casualties(running) if died else []
            if not findings.expect(not lost, f"the peer outlasts {what}", f"{lost} after {len(seen)} requests"):
                (running.folder / "logs/peer-1.log").unlink()
                cli("start", "--dir", running.folder, "peer-1")
    findings.finish(f"kinds of request with which a read token ends a peer: {len(findings.wrong)} of {len(LOADS)}")


if __name__ == "__main__":
    run(main)
