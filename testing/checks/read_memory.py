#!/usr/bin/env python3
"""A read that needs too much memory is refused or put on disk. It never makes its peer exit."""

import sys

sys.dont_write_bytecode = True

from http_support import BROKEN, Findings, casualties, post, random_text, run, write  # noqa: E402
from varve import attribute, cli, cluster  # noqa: E402

IMAGES, IMAGE_CHARACTERS, IMAGES_AT_ONCE = 1_200, 400_000, 10
LINKS = 40
SCHEMA = [
    attribute("step/name", "string", unique="identity"),
    attribute("step/next", "ref"),
    attribute("photo/text", "string"),
    attribute("photo/uri", "uri"),
]
TEXTS = "[(range 3000) [?i ...]] [(str ?s ?i) ?text]"
ALIASES = " ".join(f"[:photo/text :as :n{i}]" for i in range(2_000))
CONTROLS = {
    "3,000 long texts": (
        "query",
        {"query": f"[:find ?text :in $ ?s :where {TEXTS}]", "args": ["a" * 500_000]},
    ),
    "a recursive pull of a chain": (
        "pull",
        {"entity": ["step/name", "0"], "pattern": "[:step/name {:step/next ...}]"},
    ),
    "a list of stored texts": ("query", {"query": "[:find ?v :where [_ :photo/text ?v]]"}),
}
READS = {
    "a list of stored URIs": ("query", {"query": "[:find ?v :where [_ :photo/uri ?v]]"}),
    "a recursive pull of a chain with :xform str": (
        "pull",
        {"entity": ["step/name", "0"], "pattern": "[:step/name {[:step/next :xform str] ...}]"},
    ),
    "one value pulled under 2,000 names, as CSV": (
        "query",
        {"query": f'[:find (pull ?p [{ALIASES}]) :where [?p :step/name "end"]]', "csv": True},
    ),
    "3,000 long keywords": (
        "query",
        {"query": f"[:find ?k :in $ ?s :where {TEXTS} [(keyword ?text) ?k]]", "args": ["a" * 500_000]},
    ),
    "600 groups that each match a long text": (
        "query",
        {
            "query": "[:find ?n :in $ ?pattern ?s :where [(re-find ?pattern ?s) ?groups] [(count ?groups) ?n]]",
            "args": ["." + "(" * 600 + ".*" + ")" * 600, "a" * 1_000_000],
        },
    ),
    "a long text split into its characters": (
        "query",
        {
            "query": '[:find ?n :in $ ?s :where [(clojure.string/split ?s "")] [(count ?s) ?n]]',
            "args": ["a" * 12_000_000],
        },
    ),
}


def check() -> None:
    findings = Findings()
    with cluster("--index-after", 100) as running:
        peer = running.peers()[0]
        peer.ok("transact", data=SCHEMA)
        chain = [{"db/id": f"s{i}", "step/name": str(i), "step/next": f"s{i + 1}"} for i in range(LINKS)]
        end = {"db/id": f"s{LINKS}", "step/name": "end", "photo/text": "A" * IMAGE_CHARACTERS}
        peer.ok("transact", data=[*chain, end])
        for _ in range(IMAGES // IMAGES_AT_ONCE):
            images = [
                f"data:image/png;base64,{random_text(32)}" + "A" * IMAGE_CHARACTERS for _ in range(IMAGES_AT_ONCE)
            ]
            saved = write(peer, [{"photo/text": image, "photo/uri": image} for image in images])
            if saved.status != 200:
                raise RuntimeError(f"the images were not saved: {saved}")

        for cases, record in ((CONTROLS, findings.control), (READS, findings.expect)):
            for what, (call, body) in cases.items():
                reply = post(running.peers()[1], call, **body, minT=saved.body["t"], timeoutMs=30_000)
                lost = casualties(running)
                record(
                    not lost and reply.status not in (BROKEN, 500), f"a peer outlives {what}", f"{reply}; lost {lost}"
                )
                if lost:
                    cli("up", "--dir", running.folder)
    findings.finish()


run(check)
