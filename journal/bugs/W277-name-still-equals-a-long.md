# W277: a given name still equalled a stored long

Found by a model that tried the fixes of queries.

## How it showed

With days that are the id of `:stage/new`, `(or [?c :claim/days ?v] [?c :claim/stage ?v]) [(= ?v :stage/new)]` found that claim. So did `get` of a map with that key, and a stored decimal did too.
A given name missed the entity that a variable attribute found, in a tuple or as the result of `identity` or `first`. Release 0.5.0 does the same.

## Cause

These are further cases of [W263](W263-name-equals-a-long.md). Beside a ref, the name has become an id before any row is read, and that fix only stopped later lookups.
A built tuple was taken for an input, and no name was looked up between two inputs.

## Fix

The two sides of `=`, `!=`, `contains?` and `get` are an input and a stored value that gets [W239](W239-names-lost-in-rules.md)'s marks (`GivenNames`). Where the marks prove nothing, the call runs as before.

- A stored number that is a named entity's id has to equal the input as it was written. This holds only if no input, `min` or `max` can give that variable a value, and no rule is passed an entity that was looked up. Such entities bear no mark.
- A name in a given tuple is looked up for a built tuple's slot that holds entities in only some rows, unless the marks show a number there.
- `get` looks no name up for a long, and does look one up for a variable attribute's ref though the map's values meet entities.

## What stayed open then

A given name equals a long in the cases that the first point leaves out. It does so too in a tuple's slot that an `or` fills with longs and refs, in a built list, and in a test of three sides.
A name that `identity` is given or has to equal can miss the entity that a variable attribute found. One given as a text can miss an entity that `min` or `max` picked among keywords.
Each needs marks from every function that passes an entity on, which is no small change.

## What was tried

Commits 8ad6977c and 46705f7f gave W239's marks to every flow in which `=`, `!=`, `contains?` or `get` might hold an input against a stored long, and compared an unmarked long as a bigint.
That passed a generator of 25 ways to test for a name, once four wrong answers of its own were mended. A model that tested it then found three regressions:

- `[?c :p/n ?n] [(tuple ?c ?n) ?k] [(contains? ?x ?k)]` with 1,000 pairs and 5,000 entities ran the peer out of memory. That was [C339](C339-long-list-copied-for-each-row.md).
- An entity that `min` or `max` picked missed its name if it was also pulled, or was picked beside a constant.
- A long that a clause made an entity missed its name inside a tuple.

It was undone. A first draft of the present fix lost the rows of `[?c _ ?v] (is ?v :stage/new)`, where the rule takes an entity. A comparison of old and new answers found that.

## Test

In `StoredNamesTest`, 23 cases failed before the fix, besides one that was added later. `aGivenNameMeetsWhatFunctionsPassOn` is expected to fail. Cases of `eachHasItsAnswerByAnyPlan` hold the answers that either attempt changed.

Of 3,780 queries from that test's generator, 914 were wrong or refused before and 481 are now, all among those 914. The rest are the shapes that are still open, or refusals.
Another 4,680 queries crossed 24 ways to find a value, 13 tests and 15 inputs. None lost an entity or a keyword. A long that only a rule or a `not` joins with its entity may no longer equal the name there.

## Cost

It is on the path of a read. A query that tests such a value against an input pays W239's cost, and a lookup ref in a list of tuples is looked up for each row.
On a busy machine, 4,000 tuples of a variable attribute against 200 pairs took 208 and 466 ms in two runs, and 216 and 392 ms before. That noise hides the cost.

## Two regressions of the fix

A model that tested the fix found both.

Every argument was taken to have names, so 40,000 entities against 30 given numbers took 5.8 s in place of 0.9 s, which is past the default limit.
A constant or an argument without a name now asks for no marks, and the typed query is kept only for runs that agree on that. `onlyAGivenNameCostsMarks` shows it.
An input that has names still pays, as does one that comes from a function, a list of tuples or several callers. The work also triples with each slot of a built tuple that a name matches: nine slots timed out.

`get` on a map with the key `[10 20]` was refused beside a variable attribute, since the key was read as a lookup ref. `=` and `contains?` did that in 0.5.0 too.
A list that is no lookup ref now stays a tuple there, as in a data pattern. `aTupleNeedNotBeALookupRef` shows it. That mend went too far: see [C344](C344-a-pair-is-taken-for-a-lookup-ref.md).

A second tester measured what inputs with names still pay, on busy cores. Against an `or` of a long and a ref over 40,000 entities, 30 idents or lookup refs took 4 to 6 s, where they took 0.6 to 1.5 s. The default limit is 5 s.
Since [W299](W299-name-equals-a-transaction.md), a search for a transaction in 30 lookup refs takes 1.7 s, where it took 0.5. Both fixes stay, since they mend wrong answers.

## How it ended

All of the above describes 0.6.0 and its tests. [An entity is now a type of its own](../entity-type.md). A row tells an entity from a long by its class, through every function, and `entid` makes only entities. A bare ident beside a variable that mixes entities with other values is `invalid`.

`TypeRulesTest` has the cases, and `ReferenceTest` checks that equality is transitive.
