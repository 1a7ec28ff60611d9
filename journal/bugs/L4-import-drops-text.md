# An import dropped the rest of its file

## Found by

A model that tested import, backup, restore and the commands.

## How it showed

Three of six transactions were saved, with exit 0, after plain lines were added to a gzip file, a later gzip header was damaged, a `#_` lacked a
bracket, or `;` stood between JSON transactions.

## Cause

The JDK's gzip reader takes any bad header after a member for the end. The cutter passed over EDN's comments and discarded forms in every format, and
never parsed the latter.

## Fix

Commons Compress reads gzip, and refuses whatever follows a member and is none. Discarded forms go to the parser. `;` and `#_` are errors in JSON, and
where the name gives no format they are errors after a transaction that is valid JSON. Each cut must parse to exactly one value.

## Cost

The command gains Commons Compress and its dependencies. The libraries do not.

## Tests

`TransactionFileTest.namesWhatIsWrong`, `ImportInputTest`; the check `import_drops_text`.
