#!/usr/bin/env python3
"""A statement ends at its `statement_timeout`, and when it is cancelled (docs/guide/sql.md, "Limits and errors").

The trigger is a moving sum of floats, 3,000 wide over 30,000 rows, which is within the limit on sliding frames. It may be
answered in time, or refused. The control is an endless count, which stops at once in both ways.
"""

import threading

from http_support import Findings, run
from wire_support import BROKEN, books

MOVING = "SELECT count(s) FROM (SELECT sum(g / 7::float8) OVER (ORDER BY g ROWS 2999 PRECEDING) s FROM generate_series(1, 30000) g) t"
ENDLESS = "SELECT count(*) FROM generate_series(1, 100000000000)"
LIMIT_S, SLACK_S = 3, 3


def check() -> None:
    findings = Findings()
    with books() as db:
        timed = db.connect(options=f"-c statement_timeout={LIMIT_S}s", patience_s=70)
        cancelled = db.connect(patience_s=70)
        findings.control(
            timed.ask(MOVING.replace("2999", "9")).rows == [("30000",)], "a narrow frame is answered in time"
        )
        seconds = []
        for judge, what, query in (
            (findings.control, "an endless count", ENDLESS),
            (findings.expect, "the moving sum", MOVING),
        ):
            answer = timed.ask(query)
            judge(
                answer.state != BROKEN and answer.seconds < LIMIT_S + SLACK_S,
                f"{what} ends at a timeout of {LIMIT_S} s",
                answer,
            )
            seconds = [round(answer.seconds)]
            timer = threading.Timer(LIMIT_S, cancelled.cancel)
            timer.start()
            answer = cancelled.ask(query)
            timer.join()
            judge(
                answer.state != BROKEN and answer.seconds < LIMIT_S + SLACK_S,
                f"{what} ends when it is cancelled at {LIMIT_S} s",
                answer,
            )
            seconds.append(round(answer.seconds))
    findings.finish(f"the moving sum ran for {seconds} s")


run(check)
