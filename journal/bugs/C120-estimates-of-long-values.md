# C120: queries for many different long values ended a peer

**Found by** a model that tested the core.

**How it showed.** One query after another asked whether a text was on file. The peer ran out of memory at the 353rd text of 1 MB.

**Cause.** It kept 1,024 of a relay's estimates, each under a key that held the whole value.

**Fix.** An estimate counts as one more for each KiB of its values, so all take about a mebibyte. The other caches of the read path were read for the same mistake: only the sieves had it (C122).

**Cost.** A query for a value of over 1 MiB asks its relay for an estimate each time.

**Tests.** `LongArgumentTest`; the check `estimates_of_long_values`.
