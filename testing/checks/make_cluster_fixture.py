#!/usr/bin/env python3
"""Adds the next cluster fixture, in this release's formats. Run it from a checkout's root.

The cluster is imported, restored, given zones, recovered and given a policy and constraints, and is then killed.
docs/reference/formats.md says what a fixture is for.
"""

import http.server
import json
import os
import re
import secrets
import shutil
import signal
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from pathlib import Path
from typing import Any

from http_support import components, post, seconds_until, status
from varve import Cluster, Peer, attribute, new_identity

FIXTURES = Path("modules/cli/src/test/fixtures")
COMMAND = Path("bin/varve").resolve()
CREDENTIALS = ("*.pem", "authority.*", "checkpoint.key", "token")
LEFT_OUT = (*CREDENTIALS, "*.log", "run", "lock", "*.lock", "peer-2-reads", "parent", "first-backup")
CLAIM = ["claim/number", "C-1"]
REFUSED = [["db/cas", CLAIM, "claim/reserve", "6.00", "7.00"]]
CONSTRAINTS = [
    {"db/id": ":claim/reserve", "db.attr/min": "0.01", "db.attr/max": "1000000"},
    {"db/id": ":claim/lossDay", "db.attr/min": "1960-01-01"},
    {"db/id": ":claim/reportedAt", "db.attr/max": "2100-01-01T00:00:00Z"},
    {"db/id": ":claim/region", "db.attr/oneOf": ["north", "south"], "db.attr/requires": ["claim/number"]},
    {"db/id": ":claim/notes", "db.attr/targetHas": "note/body"},
]
BREACHES = [
    ("min", {"db/id": CLAIM, "claim/reserve": "0.00"}),
    ("max", {"db/id": CLAIM, "claim/reserve": "1000000.01"}),
    ("min", {"db/id": CLAIM, "claim/lossDay": "1959-12-31"}),
    ("max", {"db/id": CLAIM, "claim/reportedAt": "2100-01-01T00:00:00.001Z"}),
    ("oneOf", {"db/id": CLAIM, "claim/region": "east"}),
    ("requires", {"claim/region": "north"}),
    ("targetHas", {"db/id": CLAIM, "claim/notes": [{"claim/reserve": "1.00"}]}),
]
SEARCH = "[:find ?text :in $ ?words :where [(fulltext $ :note/body ?words) [[_ ?text]]] :order-by ?text]"
NOTES = '[:find ?text :where [?c :claim/number "C-1"] [?c :claim/notes ?n] [?n :note/body ?text] :order-by ?text]'
DAYS = """[:find ?loss ?day :where [?c :claim/number "C-1"] [?c :claim/lossDay ?loss] [?c :claim/reportedAt ?at]
 [(date ?at "America/Asuncion") ?day]]"""


class Provider(http.server.BaseHTTPRequestHandler):
    """Gives one document as both the settings and the keys of an identity provider."""

    def do_GET(self) -> None:
        issuer = f"http://127.0.0.1:{self.server.server_port}"
        key = {"kty": "RSA", "e": "AQAB", "n": "x" * 344}
        self.send_response_only(200)
        self.end_headers()
        self.wfile.write(json.dumps({"issuer": issuer, "jwks_uri": issuer, "keys": [key]}).encode())


class Maker:
    def __init__(self, home: Path) -> None:
        self.home = home
        self.folder = "parent"
        self.identity = ""
        self.tokens: dict[str, str] = {}

    @property
    def cluster(self) -> Cluster:
        return Cluster(self.home / self.folder)

    @cached_property
    def peer(self) -> Peer:
        return self.cluster.peers()[1]

    def run(self, *words: object, token: str | None = None, data: Any = None) -> subprocess.CompletedProcess[str]:
        variables = os.environ | {"VARVE_DIR": self.folder, "VARVE_DB": self.identity}
        variables |= {"VARVE_TOKEN": token} if token else {}
        line = [COMMAND, *map(str, words)]
        return subprocess.run(
            line, cwd=self.home, env=variables, input=json.dumps(data), capture_output=True, text=True
        )

    def ok(self, *words: object, data: Any = None) -> subprocess.CompletedProcess[str]:
        done = self.run(*words, data=data)
        assert done.returncode == 0, f"varve {words}: {done.stdout}{done.stderr}"
        return done

    def transact(self, *operations: Any) -> Any:
        return json.loads(self.ok("transact", "-", data=operations).stdout)

    def import_claims(self) -> None:
        schema = [
            attribute("claim/number", "string", unique="identity"),
            attribute("claim/region", "string", index=True),
            attribute("claim/reserve", "bigdec"),
            attribute("claim/lossDay", "date", index=True),
            attribute("claim/reportedAt", "instant"),
            attribute("claim/cover", "tuple", tupleTypes=["date", "date"]),
            components("claim/notes"),
            attribute("note/body", "string", fulltext=True),
        ]
        claims = [
            {
                "claim/number": f"C-{i}",
                "claim/region": "north" if i % 2 else "south",
                "claim/reserve": "5.00",
                "claim/lossDay": f"{1960 + 4 * i}-02-29",
                "claim/reportedAt": "2025-07-01T03:30:00Z",
                "claim/cover": ["1900-01-01", "9999-12-31"],
                "claim/notes": [{"note/body": f"Grêle sur le toit, 屋根 {i}" if i < 3 else f"Water damage {i}"}],
            }
            for i in range(1, 13)
        ]
        with (self.home / "claims.jsonl").open("w") as file:
            for year, data in enumerate([schema, *([claim] for claim in claims)], 2010):
                print(json.dumps([*data, ["db/add", "db/tx", "db/txInstant", f"{year}-01-01T00:00:00Z"]]), file=file)
        self.ok("up", "--port", 0, "--importing", "--index-after", 40)
        self.ok("import", "--key", "claims", "--finish", "claims.jsonl")

    def restore_into_zones(self) -> None:
        self.ok("backup", "--to", "first-backup")
        self.ok("down")
        self.folder = "db"
        self.identity = new_identity(self.ok("restore", "--dir", "db", "--from", "first-backup", "--port", 0))
        self.ok("up", "--index-after", 40)
        names = [node["name"] for node in status(self.cluster)["nodes"]]
        self.ok("zones", *(f"{name}@zone-{name[-1]}" for name in names))

    def recover(self) -> None:
        self.ok("down", "storage-2")
        self.ok("down", "storage-1")
        self.ok("start", "storage-1")
        self.identity = new_identity(self.ok("recover", "--without", "storage-2"))
        self.ok("member", "replace", "storage-2")
        shutil.rmtree(self.cluster.folder / "storage-2", ignore_errors=True)

    def constrain(self) -> None:
        self.transact(["db/enableConstraints"])
        self.transact(*CONSTRAINTS)

    def extract(self) -> None:
        self.ok("extract", "--to", "books", "--decimal", "claim/reserve=2")
        self.ok("extract", "--to", "versions", "--history")

    def restrict(self) -> None:
        self.transact(["db/adoptTimeZones", "2026f"])
        self.ok("rights", "enable")
        rules = [
            {"group": "adjusters", "write": ["*"], "except": ["claim/reserve"], "whereGroup": ["claim/region"]},
            {"group": "southern", "read": ["claim/*"], "where": ["claim/region", "south"]},
            {"group": "privacy", "read": ["*"], "withheld": True},
        ]
        self.transact(["db/setPolicy", rules])
        notes = [{"db/id": "card", "note/body": "Paid by card 4111"}, {"db/id": "visit", "note/body": "A visit"}]
        saved = self.transact({"db/id": CLAIM, "claim/notes": notes})
        self.transact(*(["db/withhold", note, "note/body", saved["t"]] for note in saved["tempids"].values()))
        self.transact(["db/release", saved["tempids"]["visit"], "note/body", saved["t"]])

    def grant_access(self) -> None:
        for name, options in {
            "expired": ("--group", "privacy", "--expires", "10s"),
            "ann": ("--group", "adjusters", "--group", "north", "--expires", "2200-01-01T00:00:00Z"),
            "sam": ("--group", "southern"),
            "pia": ("--group", "privacy"),
            "revoked": ("--group", "privacy"),
        }.items():
            self.tokens[name] = self.ok("token", "add", name, "--role", "read", *options).stdout.strip()
        self.ok("token", "revoke", "revoked")
        self.ok("credentials", "claims-app")
        self.ok("credentials", "claims-app", "--replace")
        # The provider ends up revoked, since nodes call a live one, and nothing will listen there later.
        with http.server.HTTPServer(("127.0.0.1", 0), Provider) as provider:
            threading.Thread(target=provider.serve_forever, daemon=True).start()
            issuer = f"http://127.0.0.1:{provider.server_port}"
            self.ok("provider", "set", "corp", "--issuer", issuer, "--audience", "varve", "--read", "auditors")
            self.ok("token", "revoke", "corp:leaver")
            self.ok("provider", "revoke", "corp")
            provider.shutdown()

    def refuse(self, key: str, data: list[Any]) -> None:
        reply = post(self.peer, "transact", key=key, data=data, db=self.identity)
        assert reply.code == "conflict", reply

    def fill_a_table_of_refusals(self) -> None:
        self.refuse("first", REFUSED)
        for first in range(0, 10_000, 250):
            segments = self.cluster.folder.glob("storage-3/segments/7fffffffffffffff-*.seg")
            if any(segment.stat().st_size > 500 for segment in segments):
                return
            # Refusals that come together share an entry of the journal, which keeps the fixture small.
            with ThreadPoolExecutor(125) as threads:
                list(threads.map(lambda key: self.refuse(str(key), REFUSED), range(first, first + 250)))
        raise AssertionError("the writer made no table")

    def leave_a_refusal_in_the_journal(self) -> None:
        self.refuse("last", REFUSED)
        (self.home / "refused.json").write_text(json.dumps(REFUSED))

    def index_all_but_a_tail(self) -> None:
        t = self.transact(*({"claim/number": f"F-{i}"} for i in range(50)))["t"]
        assert seconds_until(lambda: status(self.cluster)["indexedT"] == t, 60) is not None
        self.transact({"db/id": CLAIM, "claim/reserve": "6.00", "claim/notes": [{"note/body": "More grêle"}]})

    def record(self) -> None:
        last = status(self.cluster)["t"]
        for_anybody = [
            ["pull", "claim/number=C-1", "[*]"],
            ["query", "[:find (count ?c) :where [?c :claim/number]]"],
            ["query", NOTES],
            ["query", SEARCH, "card"],
        ]
        for_admin = [
            *for_anybody,
            ["log", "--from", "1", "--to", str(last)],
            ["pull", "claim/number=C-1", "[*]", "--as-of", "2015-06-01T00:00:00Z"],
            ["history", ":db.rights/rules"],
            ["query", DAYS],
            ["query", '[:find ?day :where [_ :claim/lossDay ?day] [(< ?day #date "1980-01-01")] :order-by ?day]'],
            ["query", SEARCH, "grele"],
            ["query", SEARCH, "屋根 toi*", "--as-of", "2"],
        ]
        questions = [(words, None) for words in for_admin]
        questions += [(words, name) for name in ("ann", "sam", "pia") for words in for_anybody]
        questions += [(for_anybody[0], name) for name in ("expired", "revoked")]
        with (self.home / "answers.jsonl").open("w") as file:
            for words, name in questions:
                done = self.run(*words, token=self.tokens.get(name))
                answer = {"command": words} | ({"token": self.tokens[name]} if name else {})
                if name in ("expired", "revoked"):
                    assert "unauthorized" in done.stderr, done
                    answer["error"] = "unauthorized"
                else:
                    assert done.returncode == 0, done
                    answer["reply"] = json.loads(done.stdout)
                print(json.dumps(answer), file=file)
            for i, (rule, breach) in enumerate(BREACHES):
                (self.home / f"breach-{i}.json").write_text(json.dumps([breach]))
                answer = {"command": ["transact", f"breach-{i}.json"], "error": f"breaks :db.attr/{rule}"}
                assert answer["error"] in (said := self.run(*answer["command"]).stderr), said
                print(json.dumps(answer), file=file)
        (self.home / "checkpoint").write_text(self.ok("checkpoint", "--sync").stdout)
        (self.home / "export.json").write_text(self.ok("export", "claim/number=C-2").stdout)

    def back_up(self) -> None:
        self.ok("backup", "--to", "backup")
        self.ok("backup", "--to", "encrypted-backup", "--encryption-key", "backup.key")

    def kill(self) -> None:
        self.ok("down", "relay-1")  # It saves its cache as it stops.
        for node in status(self.cluster)["nodes"]:
            if node["pid"]:
                os.kill(node["pid"], signal.SIGKILL)


def main() -> None:
    fixture = FIXTURES / f"{len(list(FIXTURES.iterdir())) + 1:02}"
    with tempfile.TemporaryDirectory() as folder:
        maker = Maker(Path(folder))
        (maker.home / "backup.key").write_text(secrets.token_hex(32))
        try:
            for step in (
                maker.import_claims,
                maker.restore_into_zones,
                maker.fill_a_table_of_refusals,
                maker.recover,
                maker.back_up,
                maker.constrain,
                maker.restrict,
                maker.extract,
                maker.grant_access,
                maker.leave_a_refusal_in_the_journal,
                maker.index_all_but_a_tail,
                maker.record,
                maker.back_up,
                maker.kill,
            ):
                print(step.__name__, flush=True)
                step()
        finally:
            maker.run("down")
        shutil.copytree(folder, fixture, ignore=shutil.ignore_patterns(*LEFT_OUT))
    settings = fixture / "db/settings.properties"
    settings.write_text(re.sub(r"(?m)^(home|madeAs)=.*\n", "", settings.read_text()))  # They are of this machine.
    print(fixture)


if __name__ == "__main__":
    main()
