#!/usr/bin/env python3
"""An opener fetches all the keys of its result in one round trip, however many there are.

The cache holds 10,000 keys, and may turn a new one away at once. The control is a result of 9,000 people.
"""

from http_support import Findings, run
from key_store_support import KEY_STORE_SETTINGS, application, postgres, seal_command, small_cluster

PEOPLE = 12_000
LIMIT_S = 30


def check() -> None:
    found = Findings()
    with small_cluster() as varve, postgres(**KEY_STORE_SETTINGS) as keys:
        keys.make_key_store()
        seal_command(varve, keys.keys_url, "init", "--grace-days", 7)
        keys.set("fsync", "off")  # Only to load faster.
        pooled = keys.keys_url + "&ApplicationName=pooled"
        with application(varve, pooled) as app:
            found.control(app.ask("fill", PEOPLE) == "saved", f"{PEOPLE} people are saved")

            def report(start: int, end: int) -> tuple[bool, str]:
                opened, calls, ms = map(int, app.ask("report", start, end, LIMIT_S).split())
                seen = f"{opened} of {end - start} names opened in {ms} ms, with {calls} calls to the key store"
                print(seen)
                return opened == end - start and calls <= 1, seen

            holds, seen = report(0, 9_000)
            found.control(holds, "9,000 people take one call", seen)

            app.ask("use", pooled)
            holds, large = report(0, PEOPLE)
            found.expect(holds, f"{PEOPLE} people take one call", large)
    found.finish(large)


run(check)
