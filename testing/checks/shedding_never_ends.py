#!/usr/bin/env python3
"""A peer's refusals "end about half a second after the overload" (docs/internals/read-path.md, "Overload").

Two peers pull claims that they have not cached. A proxy before their relay holds each claim for 30 ms, as a slow
disk would, and limits nothing. The trigger is that one peer's rate rises from 100 pulls a second to 200, and stays
there. A minute later it must refuse next to none. The control is the other peer, which has 200 a second throughout.
"""

import asyncio
import contextlib
import json
import socket
from collections import Counter

from host_support import Deployment, scratch
from http_support import Findings, health, random_text, run, seconds_until
from rights_support import saved
from varve import Peer, attribute, cli

DELAY_S, CLAIM_BYTES = 0.03, 1_200
BEFORE_S, AFTER_S, WINDOW_S = 50, 70, 10
LOW, HIGH = 100, 200
CLAIMS = HIGH * (BEFORE_S + AFTER_S)
ROLES = [
    "--storage=127.0.0.1",
    "--transactors=127.0.0.1",
    "--indexers=127.0.0.1",
    "--relays=127.0.0.1",
    "--peers=127.0.0.1,127.0.0.1",
]


async def forward(source: asyncio.StreamReader, sink: asyncio.StreamWriter, delay_s: float) -> None:
    """Passes bytes on in order. Only a piece as large as a claim is delayed."""
    clock, pieces = asyncio.get_running_loop().time, asyncio.Queue()

    async def deliver() -> None:
        while piece := await pieces.get():
            await asyncio.sleep(max(0, piece[0] - clock()))
            sink.write(piece[1])
        sink.close()

    delivery = asyncio.create_task(deliver())
    with contextlib.suppress(OSError):
        while data := await source.read(1 << 16):
            pieces.put_nowait((clock() + delay_s * (len(data) > CLAIM_BYTES / 2), data))
    pieces.put_nowait(None)
    await delivery


async def load(peer: Peer, first_rate: int) -> list[Counter[int]]:
    """Pulls each claim once, on a schedule, and counts the statuses in each window."""
    clock, idle, calls = asyncio.get_running_loop().time, [], []
    windows = [Counter() for _ in range((BEFORE_S + AFTER_S) // WINDOW_S)]
    headers = "".join(f"{name}: {value}\r\n" for name, value in peer.headers.items())

    async def pull(number: int, window: Counter[int]) -> None:
        reader, writer = idle.pop(0) if idle else await asyncio.open_connection("127.0.0.1", peer.connection.port)
        body = json.dumps({"entity": ["claim/number", f"C-{number}"], "pattern": ["*"]})
        writer.write(
            f"POST /v1/pull HTTP/1.1\r\nHost: 127.0.0.1\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
        await reader.readexactly(int(head.partition("content-length:")[2].split()[0]))
        window[int(head.split()[1])] += 1
        idle.append((reader, writer))

    start = clock()
    schedule = [n / first_rate for n in range(first_rate * BEFORE_S)] + [
        BEFORE_S + n / HIGH for n in range(HIGH * AFTER_S)
    ]
    for number, at in enumerate(schedule):
        await asyncio.sleep(max(0, start + at - clock()))
        calls.append(asyncio.create_task(pull(number, windows[int(at // WINDOW_S)])))
    await asyncio.gather(*calls)
    return windows


async def trial(
    listener: socket.socket, relay_port: int, rising: Peer, steady: Peer, prepare
) -> list[list[Counter[int]]]:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, asyncio.CancelledError):
            replies, requests = await asyncio.open_connection("127.0.0.1", relay_port)
            writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.gather(forward(reader, requests, 0), forward(replies, writer, DELAY_S))

    await asyncio.start_server(serve, sock=listener)
    await asyncio.to_thread(prepare)
    return await asyncio.gather(load(rising, LOW), load(steady, HIGH))


def refused(windows: list[Counter[int]]) -> list[int]:
    return [round(100 - 100 * window[200] / window.total()) for window in windows]


def main() -> None:
    findings = Findings()
    with (
        scratch() as work,
        Deployment(work / "db", "-Xmx768m") as nodes,
        socket.create_server(("127.0.0.1", 0)) as listener,
    ):
        cli("init", "--dir", nodes.folder, "--port", 0, "--one-zone", *ROLES)
        listed = json.loads((nodes.folder / "cluster.json").read_text())
        by_name = {node["name"]: node for node in listed["nodes"]}
        relay_port = int(by_name["relay-1"]["address"].rpartition(":")[2])
        by_name["relay-1"]["address"] = f"127.0.0.1:{listener.getsockname()[1]}"
        (nodes.folder / "proxied.json").write_text(json.dumps(listed))
        urls = [f"http://{by_name[name]['http']}" for name in ("peer-1", "peer-2")]
        peers = [Peer(url, (nodes.folder / "token").read_text().strip()) for url in urls]

        def prepare() -> None:
            nodes.start("storage-1", "transactor-1", "indexer-1")
            nodes.start("relay-1", flags=("--cache", "1m"))
            nodes.start("peer-1", "peer-2", flags=("--cluster", str(nodes.folder / "proxied.json")))
            nodes.command("create")
            seconds_until(lambda: all(health(url) == 200 for url in urls), 60)
            saved(
                peers[0], [attribute("claim/number", "string", unique="identity"), attribute("claim/story", "string")]
            )
            for first in range(0, CLAIMS, 1_000):
                saved(
                    peers[0],
                    [
                        {"claim/number": f"C-{n}", "claim/story": random_text(CLAIM_BYTES)}
                        for n in range(first, first + 1_000)
                    ],
                )

        try:
            rising, steady = map(refused, asyncio.run(trial(listener, relay_port, *peers, prepare)))
        finally:
            if relay := nodes.running.get("relay-1"):
                relay.terminate()
                relay.wait(30)
        print(f"       % refused in each {WINDOW_S} s: {rising} with the rise, and {steady} without")
        findings.control(steady[-1] <= 2, f"a peer that began with {HIGH} pulls a second makes them", steady)
        findings.control(rising[BEFORE_S // WINDOW_S - 1] <= 2, f"the other makes {LOW} a second", rising)
        findings.expect(rising[-1] <= 5, "a minute after the rise, it makes as many as the first", rising)
    findings.finish(f"{rising[-1]}% are refused a minute after the rise, and {steady[-1]}% without it")


if __name__ == "__main__":
    run(main)
