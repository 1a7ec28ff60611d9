#!/usr/bin/env python3
"""After the key store is restored, nobody who is live reads as erased, and no key is replaced without a word.

Ann's erasure was cancelled after the backup. Bob's key is newer than the backup: `seal` must not give him a second key
while Varve holds values of his first, since then no copy of the key store opens all his values. In the control the
newest dump is restored.
"""

import uuid

from http_support import Findings, run
from small_support import sealed


def main() -> None:
    found = Findings()
    with sealed(7) as stores:
        ann, bob = str(uuid.uuid4()), str(uuid.uuid4())
        with stores.application() as app:
            app.ask("save", ann, "party/name", "Ann")
            stores.seal("erase", ann, "request-1", "--user", "u-1")
            older = stores.keys.dump()
            stores.seal("cancel", ann, "request-1", "--user", "u-1")
            app.ask("save", bob, "party/name", "Bob")
            newest = stores.keys.dump()

        stores.keys.restore(newest)
        with stores.application() as app:
            shown = [app.ask("open", person, "party/name") for person in (ann, bob)]
            found.control(all("Clear" in one for one in shown), "on the newest dump both open", shown)

        stores.keys.restore(older)
        with stores.application() as app:
            shown = app.ask("open", ann, "party/name")
            found.expect("Erased" not in shown, "Ann, whose erasure was cancelled, does not read as erased", shown)
            wrote = app.ask("save", bob, "party/address", "Elm-Street")
            name = app.ask("open", bob, "party/name")

        stores.keys.restore(newest)
        with stores.application() as app:
            address = app.ask("open", bob, "party/address")
            seen = f"on the older dump his name was {name}; on the newest his address is {address}"
            found.expect(
                wrote != "saved" or "Clear" in address,
                "once his key is found again, all that was saved for Bob opens",
                seen,
            )
    found.finish()


if __name__ == "__main__":
    run(main)
