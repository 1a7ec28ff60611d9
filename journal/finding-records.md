# Finding records without Datalog

A model tried the console as an auditor would. "Motor", "motor desk", "C-" and `status/open` found nothing, a party showed no claims, and a payment
had no link to its claim.

## What a list is made of

| Option | For | Against |
| --- | --- | --- |
| A new HTTP call | A page could cost only its own rows | One more kind of read to limit, log and give rights to |
| `/v1/datoms` | A page of distinct values is cheap | It cannot start within one value, and `status/open` has 500,000 holders |
| Datalog that the page writes (chosen) | Cursors keep the basis, and streams give the CSV | Each page runs the query again |

Only the last was built. On 10 million facts and a cold peer, a page of an adjuster's referrers took 0.22 s and the parents of three payments 0.16 s, both
by seeks in VAET. A page out of 285,000 values took 0.76 s. So a condition that matches tens of millions of facts will pass the 30 s limit. The cure
belongs in the query engine, which could stop a range of AVET when the page is full.

The query for referrers lists the ref attributes. That gives it VAET, and a long that equals the id cannot match.

## Capitals

An index orders `M` apart from `m`. Folding case would scan every name, so Find asks the index for up to five spellings. That misses `McDonald` typed as
`mcd`. List's "contains, in any case" scans, and finds it.

## `starts-with?`

It scanned an indexed attribute: 41 to 108 ms for 200,000 names in the same trial, against 7 to 25 ms as a handwritten range. It now gives the planner that range
as a hint, and still runs as a filter, so a range that is too wide does no harm. That makes surrogates easy: the prefix is cut before the first
character whose successor could be one. In `PrefixQueryTest` it reads 10 of 93 names. It was not timed.
