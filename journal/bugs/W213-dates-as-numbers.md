# W213: `check_export.py` showed 2024-03-01 as 19783

**Found by** a model that followed the manual as a new user would.

**Cause.** The script read longs, instants and dates alike, since all three are stored as a signed number.

**Fix.** It spells dates and instants as `varve check` does. Python's calendar lacks the year 0, which Varve allows, so the script counts in cycles of 400 years.

**Cost.** A program that reads the script's output gets text where it got those numbers.

**Tests.** `CheckersTest.bothReadADate`, which had pinned the number, and `theScriptSpellsAnInstantAsVarveDoes`.
