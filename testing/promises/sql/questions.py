"""The load's SQL, and the rows that the manual gives for it."""

from collections import defaultdict
from decimal import Decimal
from typing import Any

from model import Model
from support import Json
from workload import PAGE, QUERIES

STATEMENTS = {
    "worklist": f"""SELECT c.due, c.number, c.reserve FROM party p JOIN claim c ON c.adjuster = p._id
        WHERE p.key = '{{}}' AND c.status = '{{}}' ORDER BY 1, 2 LIMIT {PAGE}""",
    "paid": """SELECT sum(p.amount), count(*) FROM claim c JOIN claim_exposures x ON x._id = c._id
        JOIN exposure_payments link ON link._id = x.value JOIN payment p ON p._id = link.value
        WHERE c.number = '{}'""",
    "versions": f"""SELECT h._from_t, h._to_t, h.status, h.reserve, tx.txReason FROM claim FOR SYSTEM_TIME ALL h
        JOIN db_tx tx ON tx.t = h._from_t WHERE h.number = '{{}}' ORDER BY 1 DESC LIMIT {PAGE}""",
    "then and now": """SELECT past.reserve, today.reserve FROM claim today
        LEFT JOIN claim FOR SYSTEM_TIME AS OF {} past USING (_id) WHERE today.number = '{}'""",
    "book": "SELECT status, count(*), sum(reserve) FROM claim GROUP BY 1 ORDER BY 1",
}
COLUMNS = [f"claim/{name}" for name in ("number", "status", "adjuster", "due", "reserve", "region", "score")]


def question(name: str, args: list[Any]) -> Json:
    return {"sql": " ".join(STATEMENTS[name].split()).format(*args), "name": name, "args": args}


def answer(model: Model, body: Json, t: int) -> list[list[str | None]]:
    rows = _rows(model, body["name"], body["args"], t)
    return [[None if cell is None else str(cell) for cell in row] for row in rows]


def _rows(model: Model, name: str, args: list[Any], t: int) -> list[list[Any]]:
    if name == "worklist":
        return model.query(QUERIES["worklist"], [["party/key", args[0]], args[1]], t)[:PAGE]
    if name == "paid":
        return model.query(QUERIES["totals"], args, t) or [[None, 0]]
    if name == "book":
        reserves = defaultdict(list)
        for e in model.changes:
            if status := model.one(e, "claim/status", t):
                reserves[status].append(Decimal(model.one(e, "claim/reserve", t)))
        return [[status, len(its), sum(its)] for status, its in sorted(reserves.items())]
    if (e := model.lookup(["claim/number", args[-1]], t)) is None:
        return []
    if name == "then and now":
        return [[model.one(e, "claim/reserve", at) for at in (args[0], t)]]
    starts = sorted({at for a in COLUMNS for at in model.changes[e][a][0] if at <= t}, reverse=True)[:PAGE]
    return [
        [at, end, model.one(e, "claim/status", at), model.one(e, "claim/reserve", at), model.about[at]["reason"]]
        for at, end in zip(starts, [None, *starts], strict=False)
    ]
