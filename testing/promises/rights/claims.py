"""What this load adds to the claims of workload.py: branches, medical notes, texts and dates."""

import random
from datetime import UTC, date, datetime, timedelta
from typing import Any

import workload
from rights.policies import BRANCHES
from support import Json, attribute

LOADED, BATCH, WORDS, DAYS = 1500, 50, 3000, 3000
COMMON_WORDS = ("hail", "Roof", "WATER", "Zoë", "damage")
SCHEMA = [
    attribute("claim/branch", "string", index=True),
    attribute("claim/loss", "date", index=True),
    attribute("claim/reportedAt", "instant"),
    attribute("claim/tags", "string", cardinality="many", fulltext=True),
    attribute("claim/medical", "ref", **workload.PART),
    attribute("party/login", "string"),
]
INDEXES = ((":claim/tags", "db/fulltext"), (":claim/loss", "db/index"), (":claim/branch", "db/index"))
QUERIES = {
    "notes": "[:find ?e ?text ?t :in $ ?w :where [(fulltext $ :note/body ?w) [[?e ?text ?tx]]] [(tx->t ?tx) ?t]]",
    "tags": "[:find ?e ?text ?t :in $ ?w :where [(fulltext $ :claim/tags ?w) [[?e ?text ?tx]]] [(tx->t ?tx) ?t]]",
    "open": """[:find ?n :in $ ?w :where [(fulltext $ :note/body ?w) [[?e]]] [?c :claim/notes ?e]
        [?c :claim/status :status/open] [?c :claim/number ?n]]""",
    "within": """[:find ?k :in $ ?n ?w :where [?c :claim/number ?n] [?c :claim/notes ?e]
        [(fulltext $ :note/body ?w) [[?e]]] [?e :note/key ?k]]""",
    "days": """[:find ?d ?n :in $ ?from ?to
        :where [?c :claim/loss ?d] [(>= ?d ?from)] [(< ?d ?to)] [?c :claim/number ?n]]""",
    "reported": """[:find ?n ?year ?day :in $ ?adjuster :where [?c :claim/adjuster ?adjuster] [?c :claim/number ?n]
        [?c :claim/reportedAt ?at] [(year ?at "America/New_York") ?year] [(date ?at "Europe/London") ?day]]""",
    "quarters": """[:find ?q (sum ?r) (count ?c) :in $ ?adjuster
        :where [?c :claim/adjuster ?adjuster] [?c :claim/loss ?d] [(quarter ?d) ?q] [?c :claim/reserve ?r]]""",
    "lacking": """[:find ?n ?r :in $ ?adjuster :where [?c :claim/adjuster ?adjuster] [?c :claim/number ?n]
        [(get-else $ ?c :claim/reserve "n/a") ?r] (not [?c :claim/medical])]""",
    "rescored": """[:find ?n ?was ?is :in $ $then ?adjuster :where [?c :claim/adjuster ?adjuster]
        [?c :claim/number ?n] [?c :claim/score ?is] [$then ?c :claim/score ?was] [(!= ?was ?is)]]""",
}
QUERIES = {name: " ".join(text.split()) for name, text in QUERIES.items()}
QUERY_NAMES = {text: name for name, text in QUERIES.items()}


def day(number: int) -> str:
    """The days lie on both sides of 1970."""
    return str(date(1966, 1, 1) + timedelta(number))


def founding() -> list[list[Any]]:
    """The transactions that follow those of workload.founding."""
    author = Author(random.Random(0))
    logins = [{"party/key": f"A{i}", "party/login": author.login()} for i in range(workload.ADJUSTERS)]
    loaded = [author.new_claim(f"L-{i}")[0] | {"db/id": f"L-{i}"} for i in range(LOADED)]
    return [
        list(SCHEMA),
        [["db/add", ":note/body", "db/fulltext", True], *logins],
        [{"claim/number": f"H-{i}", "claim/branch": BRANCHES[i % 3]} for i in range(workload.HOT_CLAIMS)],
        *(loaded[i : i + BATCH] for i in range(0, LOADED, BATCH)),
    ]


class Author(workload.Author):
    def word(self) -> str:
        return f"w{self.rng.randrange(WORDS):04}"

    def text(self, most: int) -> str:
        """It ends in a word of its own, since the text of a note has to be unique at times."""
        rng = self.rng
        words = [self.word() if rng.random() < 0.75 else rng.choice(COMMON_WORDS) for _ in range(rng.randint(2, most))]
        spelt = (word.upper() if rng.random() < 0.1 else word for word in words)
        return "".join(word + rng.choice((" ", " ", ", ", "-")) for word in spelt) + rng.randbytes(6).hex()

    def instant(self) -> str:
        """Near the turn of a year, or of summer time."""
        month, of_month = self.rng.choice(((1, 1), (3, 28), (7, 1), (10, 27)))
        midnight = datetime(self.rng.randint(1995, 2024), month, of_month, tzinfo=UTC)
        return (midnight + timedelta(seconds=self.rng.randint(-8000, 25_000))).strftime("%Y-%m-%dT%H:%M:%S.000Z")

    def login(self) -> str:
        return self.rng.choice(("hal", "another"))

    def adjuster(self) -> list[str]:
        return ["party/key", f"A{self.rng.randrange(workload.ADJUSTERS)}"]

    def note(self, number: str, kind: str = "n") -> Json:
        return {"note/key": f"{number}/{kind}{self.rng.randrange(5)}", "note/body": self.text(9)}

    def new_claim(self, number: str) -> list[Any]:
        claim = super().new_claim(number)[0] | {
            "claim/loss": day(self.rng.randrange(DAYS)),
            "claim/reportedAt": self.instant(),
            "claim/tags": [self.text(3)],
        }
        if self.rng.random() < 0.95:
            claim["claim/branch"] = self.rng.choice(BRANCHES)
        if self.rng.random() < 0.4:
            claim["claim/medical"] = [self.note(number, "m")]
        return [claim]

    def change(self, number: str, newest_t: int, extras: int) -> list[Any]:
        rng, claim = self.rng, ["claim/number", number]
        if rng.random() < 0.5:
            return super().change(number, newest_t, extras)
        note = ["note/key", f"{number}/{rng.choice('nnm')}{rng.randrange(5)}"]
        choices: list[tuple[float, Any]] = [
            (10, {"db/id": claim, "claim/medical": [self.note(number, "m")]}),
            (8, ["db/add", note, "note/body", self.text(9)]),
            (5, ["db/retractEntity", note]),
            (6, ["db/add", claim, "claim/loss", day(rng.randrange(DAYS))]),
            (3, ["db/add", claim, "claim/reportedAt", self.instant()]),
            (1, ["db/retract", claim, "claim/reserve"]),
            (4, ["db/add", claim, "claim/tags", self.text(3)]),
            (1, ["db/retract", claim, "claim/tags"]),
            (5, ["db/add", claim, "claim/branch", rng.choice(BRANCHES)]),
            (1, ["db/retract", claim, "claim/branch"]),
            (4, ["db/add", note, "claim/branch", rng.choice(BRANCHES)]),
            (4, ["db/retract", note, "claim/branch"]),
            (1, ["db/add", self.adjuster(), "party/login", self.login()]),
            (0 if number.startswith("H-") else 0.4, ["db/retractEntity", claim]),
        ]
        weights, ops = zip(*choices, strict=True)
        return rng.choices(ops, weights)
