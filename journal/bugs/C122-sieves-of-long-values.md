# C122: queries that tested a few entities for long values ended a relay

**Found by** a model that tested the core.

**How it showed.** The relay ran out of memory after 112 queries, each with another text of two million characters.

**Cause.** What the want of a sieve has cost is kept for 1,024 values, under keys that hold the whole value. The sieves' own keys were not weighed either.

**Fix.** A value of over 1 KiB, or about 490 characters, gets no sieve, and each sieve is charged that much for its key.

**Cost.** A query that tests many entities for such a value reads each of them. Not measured.

**Tests.** `LargeValuesTest.aLongValueThatWasAskedAboutIsNotKept`; the check `sieves_of_long_values`.
