#!/usr/bin/env python3
"""Times full-text searches on Varve and on PostgreSQL's GIN, and checks that their answers agree.

search.py make FOLDER NOTES   writes notes.jsonl and notes.tsv
search.py load FOLDER DIR     fills an importing cluster. With a further "plain", without the index
search.py copy FOLDER         fills the database that psql reaches
search.py run DIR             runs each search on both in turn, and prints the milliseconds
"""

import http.client
import json
import random
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from itertools import accumulate
from pathlib import Path
from urllib.parse import urlsplit

VARVE = Path(__file__).resolve().parents[2] / "bin/varve"
VOCABULARY = 50_000
NOTES_A_CLAIM = 5
NOTES_A_NAME = 10
CLAIMS_A_TRANSACTION = 100
ROUNDS = 3
SYLLABLES = [consonant + vowel for consonant in "bcdfghklmnprstvw" for vowel in "aeiou"]

QUERY = """[:find ?id ?text :in $ ?words
            :where [(fulltext $ :note/body ?words) [[?n ?text]]] [?n :note/id ?id]]"""
SQL = "SELECT id, body FROM note WHERE words @@ to_tsquery('simple', '{}') ORDER BY id;"
TABLE = """DROP TABLE IF EXISTS note;
CREATE TABLE note (id bigint, body text,
  words tsvector GENERATED ALWAYS AS (to_tsvector('simple', body)) STORED);
\\copy note (id, body) FROM '{}'
CREATE INDEX note_words ON note USING gin (words);
VACUUM ANALYZE note;
SELECT pg_table_size('note'), pg_relation_size('note_words');
"""


def word(rank: int) -> str:
    rest, last = divmod(rank, len(SYLLABLES))
    return (word(rest) if rest else "") + SYLLABLES[last]


def name(number: int) -> str:
    return f"z{word(number)}son"


def make(folder: Path, notes: int) -> None:
    """Words follow Zipf's law. Each note also has a name, which it shares with nine others."""
    dice = random.Random(1)
    words = [word(rank + len(SYLLABLES)) for rank in range(VOCABULARY)]
    weights = list(accumulate(1 / (rank + 1) for rank in range(VOCABULARY)))
    names = list(range(notes))
    dice.shuffle(names)
    with (folder / "notes.jsonl").open("w") as lines, (folder / "notes.tsv").open("w") as rows:
        claims = []
        for first in range(0, notes, NOTES_A_CLAIM):
            own = []
            for note in range(first, min(notes, first + NOTES_A_CLAIM)):
                said = dice.choices(words, cum_weights=weights, k=dice.randint(10, 40))
                body = f"{name(names[note] // NOTES_A_NAME).title()} {' '.join(said)}."
                own.append({"note/id": note, "note/body": body})
                rows.write(f"{note}\t{body}\n")
            claims.append({"claim/number": f"C-{first // NOTES_A_CLAIM}", "claim/notes": own})
            if len(claims) == CLAIMS_A_TRANSACTION or first + NOTES_A_CLAIM >= notes:
                lines.write(json.dumps(claims) + "\n")
                claims = []


def varve(*args: object) -> str:
    return subprocess.run([VARVE, *map(str, args)], check=True, stdout=subprocess.PIPE, text=True).stdout


def psql(script: str) -> str:
    command = ["psql", "--quiet", "--no-align", "--tuples-only", "--set", "ON_ERROR_STOP=1"]
    return subprocess.run(command, input="\\timing on\n" + script, check=True, stdout=subprocess.PIPE, text=True).stdout


def load(folder: Path, cluster: Path, indexed: bool) -> None:
    own: dict[str, dict[str, object]] = {
        "claim/number": {"db/valueType": "string", "db/unique": "identity"},
        "claim/notes": {"db/valueType": "ref", "db/cardinality": "many", "db/isComponent": True},
        "note/id": {"db/valueType": "long"},
        "note/body": {"db/valueType": "string", "db/fulltext": indexed},
    }
    schema = [{"db/ident": ident, "db/cardinality": "one"} | more for ident, more in own.items()]
    files = folder / "schema.jsonl", folder / "notes.jsonl"
    files[0].write_text(json.dumps(schema))
    start = time.monotonic()
    varve("import", "--dir", cluster, "--key", "notes", *files)
    varve("import", "--dir", cluster, "--finish")
    print(f"Imported in {time.monotonic() - start:.1f} s")


def run(cluster: Path) -> None:
    nodes = json.loads(varve("status", "--dir", cluster, "--json"))["nodes"]
    url = next(node["url"] for node in nodes if node["role"] == "peer")
    connection = http.client.HTTPConnection(urlsplit(url).netloc)
    headers = {"Authorization": f"Bearer {(cluster / 'token').read_text().strip()}"}

    def ask(query: str, *args: str) -> tuple[float, list[list[object]]]:
        body = json.dumps({"query": query, "args": args, "timeoutMs": 120_000}).encode()
        start = time.perf_counter()
        connection.request("POST", "/v1/query", body, headers)
        reply = connection.getresponse()
        text = reply.read()
        ms = 1000 * (time.perf_counter() - start)
        assert reply.status == 200, text
        return ms, json.loads(text)["result"]

    names = int(str(ask("[:find (count ?n) :where [?n :note/id]]")[1][0][0])) // NOTES_A_NAME
    dice = random.Random()

    def ranked(first: int, last: int) -> str:
        return word(dice.randint(first, last) + len(SYLLABLES))

    kinds: dict[str, tuple[int, Callable[[], str]]] = {
        "a rare word": (3000, lambda: name(dice.randrange(names))),
        "a rare prefix": (1000, lambda: name(dice.randrange(names // 2, names))[:-1] + "*"),
        "a rare word and the commonest": (
            1000,
            lambda: f"{name(dice.randrange(names))} {ranked(0, 0)}",
        ),
        "two words, each in 1 to 2%": (100, lambda: f"{ranked(100, 150)} {ranked(151, 200)}"),
        "a phrase of those": (100, lambda: f'"{ranked(100, 150)} {ranked(151, 200)}"'),
        "a word in 0.1%": (20, lambda: ranked(2000, 2400)),
    }
    print("round | search | rows | Varve p50, p99 | PostgreSQL p50, p99")
    for turn in range(1, ROUNDS + 1):
        for kind, (count, draw) in kinds.items():
            searches = [draw() for _ in range(count)]
            connection.close()
            answers = [ask(QUERY, search) for search in searches]
            printed = psql("\n".join(SQL.format(tsquery(search)) for search in searches))
            parts = re.split(r"Time: ([\d.]+) ms.*\n", printed)
            for search, (_, rows), theirs in zip(searches, answers, parts[:-1:2], strict=True):
                assert "".join(f"{key}|{text}\n" for key, text in rows) == theirs, search
            found = statistics.mean(len(rows) for _, rows in answers)
            times = [ms for ms, _ in answers], [float(ms) for ms in parts[1::2]]
            print(turn, kind, round(found), *map(percentiles, times), sep=" | ", flush=True)


def tsquery(search: str) -> str:
    return search.strip('"').replace("*", ":*").replace(" ", " <-> " if '"' in search else " & ")


def percentiles(times: list[float]) -> str:
    return f"{statistics.median(times):.2f}, {sorted(times)[len(times) * 99 // 100]:.2f}"


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["make", folder, notes]:
            make(Path(folder), int(notes))
        case ["load", folder, cluster, *plain] if plain in ([], ["plain"]):
            load(Path(folder), Path(cluster), not plain)
        case ["copy", folder]:
            print(psql(TABLE.format(Path(folder) / "notes.tsv")))
        case ["run", cluster]:
            run(Path(cluster))
        case _:
            sys.exit(__doc__)
