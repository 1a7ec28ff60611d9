# S7. The checkers of exports passed what was not proved

**Found by** a model that tested tokens, certificates and proofs.

**How it showed.** `check_export.py` exited with 0 for chosen transactions whose `entity` had been changed from null to `"none"`, and printed what looked like a claim's whole
history. It also passed signed lines moved into `entity`, another `t` or `db`, added rows and a repeated field. `varve check` printed `"complete": true` for chosen transactions.

**Cause.** The script built the signed text from the file's fields, and checked neither their types nor that there were no others. Two different files could give one text.
In Java, `complete` meant only that the export had a signature.

**Fix.** The script has a strict schema, and takes base64 in one spelling only. Java refuses a file unless it is the JSON value that its export would be written as, which ends
Jackson's coercions (`"5"` and `5.0` for 5, `"020"` for an attribute's id) in one rule. `complete` needs an entity, and both checkers say what kind of export they saw. The script now also
takes what `varve check` takes: a byte order mark, UTF-16, an export as the kept checkpoint, an ancestor's checkpoint and a replaced key.

**Cost.** Reading an export in Java builds its JSON twice more. Not measured; only checkers do it. A program that relied on `complete` for chosen transactions now gets false.

**Tests.** `CheckersTest` changes every field in turn, in every way that its type allows, and both checkers must refuse each. The check is `export_checkers`.
