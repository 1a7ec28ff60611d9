# W211: `check` called a sound export corrupt

**Found by** a model that tested upgrades, and by one that reproduced what the manual admitted.

**Cause.** There were two. `--against` looked for each change only among an export's whole transactions, and not in its excerpts. And an export was tried only with the first `--key`, so one from before a `rekey` had "no valid signature".

**Fix.** `--against` compares facts, wherever they stand. Counting the excerpts' numbers would have missed an excerpt that lacks a fact. An export that a later `--key` signed is `invalid`, with a message that names that key. It still does not pass, since that key may have leaked.

**Cost.** None.

**Tests.** `TwoExportsTest`, and `StoresTest` in `replacesTheKey`.
