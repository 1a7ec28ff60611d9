"""Restores the kept backups, and holds each new cluster against the parent's record."""

import gzip
import http.client
import json
import random
import shutil
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from urllib.parse import urlencode

from lab import Lab
from record import GETS, KEYLESS, Call, read_calls
from support import Json, cli
from workload import iso

QUESTIONS = 500
Ask = Callable[[str, Json], tuple[int, Json]]


def check(lab: Lab, rng: random.Random) -> None:
    with gzip.open(lab.folder / "log.gz") as pages:
        log = [tx for page in pages for tx in json.loads(page)]
    calls = [
        call
        for call in read_calls(lab.folder / "calls-0.gz")
        if call.status == 200 and call.call in ("transact", "pull", "query", "history", "diff")
        and "cursor" not in call.body and rng.random() < 0.1
        and not call.body.get("reason", "").startswith(KEYLESS)
    ]  # fmt: skip
    for backup in sorted(lab.dir.glob("kept-backup-*"))[-2:]:
        folder = lab.dir / "restored"
        try:
            done = cli("restore", "--from", backup, "--dir", folder, "--port", 0, check=False)
            if not done.returncode:
                fork = int(done.stdout.split("up to t = ")[1].split(",")[0])
                done = cli("up", "--dir", folder, "--peers", 1, "--transactors", 1, check=False)
            if done.returncode:
                lab.note("violation", kind="RESTORE_WRONG", why=(done.stdout + done.stderr)[-600:])
                continue
            compare(lab, folder, fork, log, rng.sample(calls, min(QUESTIONS, len(calls))))
            kept = [
                f"--checkpoint={path}"
                for path in lab.dir.glob("*.checkpoint")
                if json.loads(path.read_text())["t"] <= fork
            ]
            key = lab.dir / "credentials" / "checkpoint.pub"
            done = cli("verify", "--dir", folder, "--key", key, *kept, check=False)
            if done.returncode:
                lab.note("violation", kind="RESTORE_WRONG", why=(done.stdout + done.stderr)[-600:])
        finally:
            cli("down", "--dir", folder, check=False)
            shutil.rmtree(folder, ignore_errors=True)


def compare(lab: Lab, folder, fork: int, log: list[Json], calls) -> None:
    nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
    link = http.client.HTTPConnection(next(n["http"] for n in nodes if n["role"] == "peer"))
    headers = {"Authorization": f"Bearer {(folder / 'token').read_text().strip()}"}
    asked = 0

    def ask(call: str, body: Json) -> tuple[int, Json]:
        nonlocal asked
        asked += 1
        body = body | {"timeoutMs": 20_000}
        if call in GETS:
            link.request("GET", f"/v1/{call}?{urlencode(body)}", None, headers)
        else:
            link.request("POST", f"/v1/{call}", json.dumps(body), headers)
        reply = link.getresponse()
        return reply.status, json.load(reply)

    def wrong(why: str) -> None:
        lab.note("violation", kind="RESTORE_WRONG", why=f"fork {fork}: {why}"[:1200])

    for why in differences(ask, fork, log, calls):
        wrong(why)
    for spoilt_log, spoilt_calls in planted(fork, log, calls):
        lab.note("planted", caught=any(differences(ask, fork, spoilt_log, spoilt_calls)))
    used = {fact["e"] for tx in log for fact in tx["facts"]}
    data = [{"db/id": "c", "claim/number": "after", "claim/notes": [{"db/id": "n", "note/key": "after"}]},
            {"claim/number": "H-0", "claim/notes": [{"db/id": "m", "note/key": "after too"}]}]  # fmt: skip
    status, reply = ask("transact", {"data": data})
    if status != 200 or reply["t"] != fork + 1 or used & set(reply["tempids"].values()):
        wrong(f"the first new write gave {status} {reply}")
    elif not lab.options.importing and reply["instant"] < iso(time.time() - 120):
        wrong(f"the first new write has an old instant: {reply}")
    lab.note("restore", fork=fork, asked=asked)


def differences(ask: Ask, fork: int, log: list[Json], calls: list[Call]) -> Iterator[str]:
    """Says where a restored cluster departs from its parent's log and record."""
    t = 1
    while log and t <= fork:
        status, page = ask("log", {"from": t, "to": fork})
        if status != 200 or page["result"] != log[t - 1 : t - 1 + len(page["result"])]:
            yield f"the log from {t} differs: {status} {str(page)[:300]}"
            break
        t = page.get("next", fork + 1)
    for call in sorted(calls, key=lambda call: call.call == "transact"):
        t = call.reply["t"]
        body = {key: value for key, value in call.body.items() if key not in ("sync", "minT")}
        if call.call != "transact" and "to" not in body:
            body.setdefault("asOf", t)
        if t > fork and call.call == "transact":
            continue
        status, reply = ask(call.call, body)
        parts = ("t", "result", "instant", "tempids")
        if t > fork:
            if status != 410:
                yield f"{call.call} {body} was t={t}, and now gives {status} {reply}"
        elif [reply.get(part) for part in parts] != [call.reply.get(part) for part in parts]:
            if not (status == 410 and t == fork and isinstance(body.get("asOf"), str)):
                yield f"{call.call} {body} gave {call.reply}, and now {status} {reply}"


def planted(fork: int, log: list[Json], calls: list[Call]) -> Iterator[tuple[list[Json], list[Call]]]:
    """Parents that differ from the true one, in a transaction, an answer, a reply or what was lost."""
    yield [log[0] | {"facts": []}, *log[1:]], []
    kept = [call for call in calls if call.reply["t"] < fork]
    for name, change in ("pull", {"result": {"db/id": 1}}), ("transact", {"instant": iso(0)}):
        for call in [call for call in kept if call.call == name][:1]:
            yield [], [replace(call, reply=call.reply | change)]
    for call in [call for call in kept if "asOf" in call.body][:1]:
        yield [], [replace(call, reply=call.reply | {"t": fork + 1})]
