# W83. The console's CSV put a change down to another claim's number, and lost a row of nil

**Found by** a model that tested the clients, in Chromium.

**How it showed.** A claim gave up the number C-1, and another took it. A later change to the first was listed under C-1. Also, a query's row of one nil was a blank line, which readers of CSV skip.

**Cause.** Only the assertions of names were read, and the last one was used however long ago it had been retracted. W52 had mended the blank line in the server's CSV alone.

**Fix.** Retractions are read too. A name holds up to and including the transaction that retracts it. A lone empty cell is quoted.

**Cost.** The query for names returns retractions too. Not measured.

**Tests.** "a CSV row does not name a record by a number that it had given up" in `browser.test.js`, and "a CSV row of one nil is no blank line" in `logic.test.js`. The check is `console_csv_names`.
