"""What the checks of the HTTP calls and the commands share, besides the driver."""

import base64
import http.client
import json
import os
import signal
import time
import traceback
import uuid
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple
from urllib.parse import urlencode, urlsplit

from varve import Cluster, Peer, attribute, cli, finish, give_up

BROKEN = 0  # Stands for the status of a call that got no whole reply.
LONGEST_CALL_S = 150


class Reply(NamedTuple):
    status: int
    body: Any

    @property
    def code(self) -> str | None:
        return self.body.get("error", {}).get("code") if isinstance(self.body, dict) else None

    @property
    def result(self) -> Any:
        return self.body.get("result") if self.status == 200 else None

    def __str__(self) -> str:
        if self.status == 200 and isinstance(self.body, dict):
            return f"200 {json.dumps(self.body.get('result', ''))[:120]}"
        if self.code:
            return f"{self.status} {self.code}: {self.body['error'].get('message', '')[:120]}"
        return f"{self.status or 'no reply:'} {str(self.body)[:120]}"


class Findings:
    """Prints each step. A control must hold with or without the bug, so no known issue excuses its failure."""

    def __init__(self) -> None:
        self.steps = 0
        self.wrong: list[str] = []
        self.failed_controls: list[str] = []

    def expect(self, holds: bool, what: str, seen: object = "") -> bool:
        self.steps += 1
        return self._record(holds, what, seen, self.wrong)

    def control(self, holds: bool, what: str, seen: object = "") -> bool:
        return self._record(holds, f"control: {what}", seen, self.failed_controls)

    def finish(self, figure: str = "") -> None:
        parts = [f"{self.steps - len(self.wrong)} of {self.steps} hold"]
        parts += [figure] if figure else [f"first wrong: {what}" for what in self.wrong[:1]]
        parts += [f"FAILED {what}" for what in self.failed_controls[:1]]
        if self.failed_controls or not self.steps:
            give_up("; ".join(parts))
        finish(not self.wrong, "; ".join(parts))

    @staticmethod
    def _record(holds: bool, what: str, seen: object, failures: list[str]) -> bool:
        if holds:
            print(f"ok     {what}", flush=True)
        else:
            failures.append(what)
            print(f"WRONG  {what}: {' '.join(str(seen).split())[:400]}", flush=True)
        return holds


def run(check: Callable[[], None]) -> None:
    """Runs a check so that it cleans up on SIGTERM, and ends with one line whatever happens."""
    signal.signal(signal.SIGTERM, lambda *_: give_up("stopped"))
    try:
        check()
    except Exception as error:
        traceback.print_exc()
        give_up(f"could not finish: {' '.join(repr(error).split())[:200]}")


def many(ident: str, value_type: str, **more: Any) -> dict[str, Any]:
    return attribute(ident, value_type, cardinality="many", **more)


def components(ident: str) -> dict[str, Any]:
    return many(ident, "ref", isComponent=True)


def json_values(text: str, **options: Any) -> Iterator[Any]:
    """Gives the JSON values that follow one another in a text, up to the first broken one."""
    decoder, at = json.JSONDecoder(**options), 0
    while at < len(text):
        if text[at].isspace():
            at += 1
            continue
        try:
            value, at = decoder.raw_decode(text, at)
        except json.JSONDecodeError:
            return
        yield value


def _exchange(peer: Peer, method: str, path: str, body: Any) -> tuple[int, str]:
    connection = http.client.HTTPConnection(peer.connection.host, peer.connection.port, timeout=LONGEST_CALL_S)
    try:
        connection.request(method, path, body and json.dumps(body).encode(), peer.headers)
        reply = connection.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return BROKEN, json.dumps(repr(error))
    finally:
        connection.close()


def post(peer: Peer, call: str, **body: Any) -> Reply:
    """Makes a call on a connection of its own, so any thread may, and never raises."""
    status, text = _exchange(peer, "POST", f"/v1/{call}", body)
    return Reply(status, next(json_values(text), text))


def get(peer: Peer, call: str, **fields: Any) -> Reply:
    status, text = _exchange(peer, "GET", f"/v1/{call}?{urlencode(fields)}", None)
    return Reply(status, next(json_values(text), text))


def streamed_query(peer: Peer, **body: Any) -> Reply:
    """Gathers a stream's rows as `result`, if the stream is complete."""
    status, text = _exchange(peer, "POST", "/v1/query", body | {"stream": True})
    lines = list(json_values(text)) or [text]
    if status != 200:
        return Reply(status, lines[0])
    if "end" not in lines[-1]:
        return Reply(BROKEN, lines[-1])
    return Reply(200, {"result": [line["row"] for line in lines if "row" in line]})


def write(peer: Peer, data: list[Any], patience_s: float = 60, db: str | None = None) -> Reply:
    """Commits as docs/reference/http.md tells a client to: again, with one key, while it is told to wait."""
    key, end = str(uuid.uuid4()), time.monotonic() + patience_s
    while True:
        reply = post(peer, "transact", data=data, key=key, timeoutMs=30_000, db=db)
        if reply.status not in (503, 504) or time.monotonic() > end:
            return reply
        time.sleep(0.25)


def health(url: str) -> int:
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=5)
    try:
        connection.request("GET", "/health")
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return BROKEN
    finally:
        connection.close()


def seconds_until(holds: Callable[[], bool], limit_s: float, pause_s: float = 0.2) -> float | None:
    start = time.monotonic()
    while not holds():
        if time.monotonic() - start > limit_s:
            return None
        time.sleep(pause_s)
    return time.monotonic() - start


def status(cluster: Cluster) -> dict[str, Any]:
    return json.loads(cli("status", "--dir", cluster.folder, "--json", check=False).stdout)


def await_indexing(cluster: Cluster, limit_s: float = 40) -> None:
    """Gives the indexer time to catch up. It may leave a short tail, which is no fault."""

    def caught_up() -> bool:
        figures = status(cluster)
        return figures["t"] is not None and figures["t"] == figures["indexedT"]

    seconds_until(caught_up, limit_s, pause_s=1)


def casualties(cluster: Cluster) -> list[str]:
    """Names the nodes that have died, or that stay silent for 10 s."""
    seconds_until(lambda: all(n["up"] or not n["pid"] for n in status(cluster)["nodes"]), 10, 1)
    lost = []
    for name in (node["name"] for node in status(cluster)["nodes"] if not node["up"]):
        log = (cluster.folder / "logs" / f"{name}.log").read_text(errors="replace")
        lost.append(f"{name} (out of memory)" if "OutOfMemoryError" in log else name)
    return lost


def random_text(length: int) -> str:
    """Makes text that does not compress much."""
    return base64.b64encode(os.urandom(length))[:length].decode()


def add_token(cluster: Cluster, name: str, role: str) -> str:
    return cli("token", "add", name, "--role", role, "--dir", cluster.folder).stdout.strip()


def read_status(peer: Peer, **fields: Any) -> int:
    """Gives the status of a read that any token may make."""
    return get(peer, "schema", timeoutMs=1_000, **fields).status
