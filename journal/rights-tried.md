# Rights, tried from the manual

A model that had not written the code used the archive of 5b8636a7 on a cluster of ten processes, with 3,002 claims. It started from the manual,
and also read the code of rights to choose what to try. Each value carried a mark that said who might see it.

| Tried | Seen |
| --- | --- |
| A claims service on JDK 21 and a Python script, from the packaged jar and a wheel | Both showed a claim now and in the past, with its changes, and a write was read on another peer. Under a policy the claim was not whole: [W162](bugs/W162-pull-stops-at-hidden.md) |
| Five people signing in at `oidc-provider` in Chromium, and 12 pages of the console for each of three roles | No hidden mark. The console said of a hidden record that it had "never had any facts" |
| 738 reads by six callers, now and in the past: pulls, rules, negation, aggregates, `fulltext`, plans, `with`, scans, histories, diffs, the log and exports | No hidden mark. Exports with a hidden fact were refused |
| A view in Java, with a subscription, the log, scans and entities. A function on the writer, and in a speculation | No hidden mark |
| A claim moved 40 times on one peer, and its past read on another with `minT` | Always the newest rights |
| A fact withheld between two pages of a history | A row was skipped: [W163](bugs/W163-history-cursor-rights.md) |
| Swaps, upserts and lookup refs on hidden facts | No refusal quoted one. A write could not follow its own earlier key, as the manual's way of keeping order does |
| Writes that rearrange components and regions | [S44](bugs/S44-exception-and-condition.md), [S45](bugs/S45-rights-that-outlast.md) and [S46](bugs/S46-retraction-out-of-reach.md). [S47](bugs/S47-late-component.md) is open |
| `varve extract`, for an admin and for groups | The adjusters' had the marks that those writes had exposed. A misspelt group got an extract with no claims, and no error |
| 29 mistaken or odd policies and withholdings | Clear errors, but an exception of `db/txAuthor` was accepted and hid nothing. A `where` may name an entity id that does not exist |
| A policy changed while the only relay was frozen | Peers had the old one after 2 s, and the new one after 22 s |
| Every node but the peers frozen | HTTP and the view in Java answered at 288 s, and refused at 300 s. HTTP answered again after the thaw |

All of those are fixed.

A search for marks finds only what is shown wrongly. It passed over W162, which was noticed by eye in a later reply.
So after the fixes, four callers' answers were compared exactly with a model of the rules in Python, while 149 random writes moved, shared,
deleted and withheld notes. One claim had 6,500 notes. All 2,268 answers agreed: scans, the log, pulls, histories, their pages, diffs and two queries.
The model took from the code how owners are ranked, and shares S47.

Not tried: `whereCaller`, paths through refs, `varve check` on an export, and rights under load.
