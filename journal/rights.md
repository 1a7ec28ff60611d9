# Rights by attribute and by record

## The problem

Any read token read every medical note, and a card number that was pasted into a note stayed visible for ever. Nothing may be erased,
so the only remedy is to choose who sees each fact. The options that lost were judged by reading the code, unless they have numbers.

## Where the policy lives

| Option | Verdict |
| --- | --- |
| Built-in attributes at t = 0 | They would change past answers, as a [date type](date-type.md) would have |
| An entity for each rule | Each read would have to find out whether any of them had changed, and half an edit could open a hole |
| **One fact with all the rules, and a tuple for each withheld fact, all on one entity** | Chosen. One look at that entity's history says whether a cached policy holds |

A withheld fact is named by its entity, attribute, t and place, so the record of withholding does not copy the value. Hiding every
fact with that value was the first idea. But then a writer could assert a guess, and see whether it vanished.

## Older releases

A type that they do not know stops older nodes at the transaction that enables rights. That is not enough: a stopped peer still shows
the past to every token. So `varve rights enable` first puts a line in the access list that they cannot parse, and the writer refuses
to enable rights without it. A running peer of 8a3900f3 answered before the command, said `unauthorized` after it, and would not start again.
Older transactors, relays and indexers were not tried.

## One place

`Rights` judges a fact, and `FilteredDb` wraps a value with it. It is not a `Snapshot`, so every fast path and every relay is closed to it
until somebody opens one. Only the pull's is open. An HTTP handler holds nothing but its caller's view of the connection.

A write is judged twice. All that it mentions must be readable before any rule runs, since a failed swap quotes the value, and a
redundant assertion confirms a guess. What it changes must then be writable. Such a write has no draft, because its verdict rests on
facts that a draft does not watch.

By reading the code, these would have leaked, and are closed:

- A stored refusal was repeated to whoever sent the same key and data.
- A composite holds the values of its sources, and a new constraint's refusal quotes two values.
- A plan's estimates, and the number of full-text candidates, confirm a guess. With prefixes, that reads a withheld text letter by letter.
- A tight `maxBytes` could measure the work that hidden facts cause.
- A speculation on the past could assert a guess at the very t of a withheld fact.

Rights follow the newest facts, so rows can move under a cursor. A query's cursor now holds a hash of its last row, and each later page
runs the query a second time to check it. A history's cursor has no such check. The Python client checks the part of a stream that it skips.

## What a claim costs

[`ClaimCost`](experiments/rights/ClaimCost.java) reads 4,000 claims of 19 to 304 facts, some far more often than others, as of a past t. The policy has
a condition, an exception and a withheld fact. It ran on three cores of a very busy machine. Times are in microseconds.

The first design walked a claim's family on each read to find each note's owner. That took 11.3 against 3.8. Now a cached history keeps
that walk's result, and a pull asks once for each entity. Keeping the root's region too, and a shorter lookup, gained nothing that could be measured.

| Three runs each, alternately | 48d812ae | No policy | With a policy |
| --- | --- | --- | --- |
| A call, with the claim cached | 6.3, 4.9, 6.4 | 4.4, 3.7, 4.4 | 7.5, 6.2, 6.9 |
| The unfiltered call, taking turns in the same process | 6.2, 4.7, 6.5 | 4.3, 3.9, 4.5 | 6.1, 5.2, 5.8 |
| Over HTTP | 135, 135, 119 | 155, 113, 156 | 142, 136, 137 |
| A write, in processor time of all roles | 178, 156, 239 | 233, 172, 204 | 330, 310, 363 |

The newer build also has other work on the pull, so its gain with no policy is not from rights.

Within one process, a policy adds 23%, 20% and 19% to a cached call, which is at the aim of a fifth and not below it. Between processes it adds
56% to 71%. Some of that may be the compiler, which then sees both kinds of value. Two further pairs of processes that each made only one kind of
call gave 7.0 against 8.7 and 10.0 against 5.5, the second with a profiler on the filtered side. So this needs a quiet machine.

A peer's first read of a claim, from its relay, had medians of 21.6 against 17.8, 20.4 against 17.4, 13.2 against 11.9, and 12.8 against 11.0.

A write under a rule costs half as much again or more, and is judged in the serial stage. The next step is to let a draft watch the families that its
verdict read. The standard load has not been run under a policy.

## How it is tested

`HiddenFactsTest` makes every call of the OpenAPI file on two databases that differ only in what is hidden, with right guesses for one of them.
The replies must be the same. The same reads must differ for somebody who sees all, which caught two probes that proved nothing.

The test in a browser found one bug. An idle peer had not yet heard that rights were enabled, so it sent a write without its groups, and kept
doing so until the write timed out. That choice is now made for each attempt.

Five guards were then removed together. Tests failed for four: the pull's filter, the check for gains, the stored refusal and the cursor. None failed
without the guard on full-text candidates, in three shapes of query, so that leak is reasoned and has not been shown.
`HiddenTextTest` now checks the candidates themselves. There are none until a run has a full-text index, which may be why those queries showed nothing.

`RandomPolicyTest` compares scans, queries, pulls, entities, histories, diffs and the log with a plain model, over random histories, policies and bases.
The model first let a rule with no condition cover all that is not beneath its exception. The code showed less: if such a rule excepts a component
attribute, it starts from entities with no owner and follows readable refs, so it misses a cycle of owners. The model now has that stricter meaning.
