# S10: any reader could break, dodge or empty the log of reads

## Found by

A model that tested the guards.

## How it showed

A request with the keys `:a` and `"a"`, or nested 198 deep, failed every search whose page held it. A search after 150 large queries ended the peer. A number after a new line, or a string with an escape, was not found. Large requests pushed out the rows of other tokens, and a failing `db/cas` showed a value with no row at all.

## Cause

Rows were parsed as if they were requests, pages were bounded only in rows, words were sought in escaped text, and all tokens shared one series of files.

## Fix

A row that is large or cannot be parsed gives its request as text. A page is bounded in memory. Words may follow an escape, and a row has the plain form of what a query spells otherwise. Each token has its own files and its own room among unwritten rows, and the largest series gives way first. Conflicts that show a value are logged.

## Cost

File names gain the token's name. Older files are still searched, and an older release passes over the new ones. A token that sends gigabytes can still age out its own older rows, as any finite log allows, so ship the files. Speed was not measured.

## Tests

Five tests in `ReadLogTest`, from `noSpellingOfAQueryHidesWhatItMentions` on. The check `read_log_search`.
