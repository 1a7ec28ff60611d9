# A token with a revoked token's name was told a value that is hidden from it

**Found by** a model that tested the clients. By reading, release 0.5.0 has it too.

**How it showed.** A swap was refused with its `actual`. Its token was revoked, and another was made with that name and other groups. Within ten minutes that one sent the same request and key, and was told the value.

**Cause.** A stored reply passed for a caller's own by the name alone. A person whose groups change, or two of Java's viewers with one name, had the same way in.

**Fix.** Its hash covers the caller's groups and role too. Whoever differs in those is another caller, and hears it only as [W258](W258-refusal-not-repeated-to-another-caller.md) allows.
The token's own hash was not used, since a person's token is renewed between copies.

**Cost.** With rights enabled, a writer of 0.5.0 and a newer one do not find each other's replies to viewers. For ten minutes after such a takeover, a copy gets its own error or `refused-before`, and stays refused.
Looking under the old hash too would have kept the leak for that long. Only refusals hash more, and nothing is added to a commit.

**Test.** `FinalRefusalTest.aNameDoesNotMakeItTheSameCaller` failed in both cases before the fix.
