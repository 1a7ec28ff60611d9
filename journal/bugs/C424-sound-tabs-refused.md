# C424: DuckDB's and SQLite's files with tabs were refused

**It is open.** One sort of SQLite's files cannot be told from `COPY`'s text.

## Found by

A model that tested the fixes of loading, and had not written them.

## How it showed

DuckDB writes `"Unit #7"` and SQLite `"Ann Lee"`, beside bare cells. Both were refused.

## Cause

`Quoting` knew only commas and quotes as reasons to quote.

## Fix

It knows these writers' reasons too, and a bare text anywhere in the file disproves one. Blanks count if some cell needed its quotes, or a word beyond ASCII has them. To count them whenever two columns had them brought [W398](W398-totals-and-quotations-saved.md).

SQLite's `"Ann Lee"` above `Bob`, with no more evidence, is still refused. Those are the very bytes that `COPY` writes for a quotation above a word, so no reader can tell, and loading it would bring L68 back.

## Cost

Such a file needs commas or `"null": ""`, as its refusal says.

## Tests

`CsvTest`. `sound_tabs_refused.py` shows what is left.
