# W191: a search found the phrase that it excluded

Found by a model that tested queries.

## How it showed

`hail -"water damage"` gave only the notes with water damage. `hail AND (-roof)` and `hail NOT(roof)` were as wrong.

## Cause

A search takes no operators and refuses them. But `TextSearch.parse` split at quotes first, which left a lone `-`, and it held only whole terms against its pattern, so a bracket hid an operator too.

## Fix

A term keeps the quote that it touches, and operators are looked for inside terms, at brackets. Dashes, the minus sign, `h?il`, and `AND` or `&&` that touches a word are refused too, since each was read as part of a phrase. A hyphen inside a word, or alone between spaces, is still text.

## Test

`TextSearchTest.noQuoteOrBracketHidesAnOperator`.

## Cost

A search for an address such as `example.com/a?b` now needs double quotes. The error says so.
