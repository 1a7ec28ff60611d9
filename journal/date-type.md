# A value type for calendar days

The recipe for effective dates kept days as text, and gave [a wrong answer](bugs/W145-dates-as-text.md). This is the first type added since a release.
The options that lost were judged by reading the code, and were not built. No speed was measured.

## Where the type's ident lives

| Option | Outcome |
| --- | --- |
| A built-in entity at t = 0 | Rejected. A query of all idents, as of any past time, would gain a row |
| A reserved id below 128, asserted later | Rejected. Reads serve those ids from constants |
| An ordinary entity, made by the first transaction that uses the type | Chosen. The schema finds every type by its ident, and reserved idents cannot change |

## The stored form

Tag 18 is followed by the days since 1970, which take three bytes in this century. A block keeps that as a literal, so runs need no new version.
The head of a packed number has one unused kind, but released decoders take that kind for a decimal. An unknown tag makes them stop instead.
Dates sort after every other kind, since the kinds' numbers are in stored keys.

## An instant's day

`(date ?instant zone)` gave a text. Joined with a stored date, that would match nothing.

| Option | Outcome |
| --- | --- |
| Always give a date | Rejected. It changes answers in Java and EDN, and breaks joins with days kept as text |
| A second function | Rejected. The obvious query would still find nothing |
| Give a date where the result meets one | Chosen. No earlier query could meet a date, so none changes |

## Nodes of 8a3900f3

A cluster of that commit had its storage, one peer and its writer upgraded. Then a date attribute was defined at t = 3, and used up to t = 6.

| Old node | What it did |
| --- | --- |
| The writer, before its upgrade | Refused the schema: no entity has the ident |
| A peer | Stayed at t = 2, and said so in each reply. Reads with `sync`, or as of a later t or instant, were `not-ready`. Its health was 503 after 21 s. It still passed a write on |
| A peer, restarted after runs held dates | Answered `not-ready` |
| A relay, an indexer | Stayed at t = 2, and logged errors. The new peer read on without them |
| The standby, once the writer was stopped | Wrote nothing. The restarted new transactor stayed a standby, and no write committed until the old one had been replaced |
| `varve verify` | Reported the unknown tag, and did not call the database sound |

After the remaining upgrades, every confirmed write was there and `verify` found the database sound. So a node that was missed costs availability only.
Nothing stops a first use that comes too early, since the writer does not know which releases the peers run.
