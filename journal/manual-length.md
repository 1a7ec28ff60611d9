# A shorter manual

## The problem

The manual had grown to 65,018 words, against a target of 50,000. Every fix had added its sentence, and the pages on the internals had become a second copy of the code's constants.
Two earlier tries moved pages between folders, and cut next to nothing.

## What was done

Each page got a reader and a budget, and was rewritten to that. No page was added, removed or moved.

| Folder | Words before | After |
| --- | --- | --- |
| Guide | 24,325 | 20,258 |
| Operating | 11,802 | 11,094 |
| Reference | 13,956 | 11,789 |
| Internals | 14,780 | 6,231 |
| All, with the index | 65,018 | 49,527 |

The count is `find docs -name '*.md' | xargs cat | wc -w`, just after the rewrite. It takes a table's bars for words, so turning a table into prose flatters it.
Counting only what has a letter or a digit, the manual went from 58,816 to 45,344, or 23% less against 24%.

| Kind of text | Where it is now |
| --- | --- |
| Timers, thresholds and special cases of relays, hedging, shedding, takeovers, merges and damaged disks | In the code's constants and comments, and in their decisions' entries |
| Bounds on memory that no caller can aim at, and what skipping ids costs | [The heap's budget](heap-budget.md#bounds-beside-the-budget-in-070), [the SQL port](sql-port.md#what-is-charged), [forks](forks.md#what-skipping-ids-costs) |
| The reason for each difference from Datomic | [The comparison](datomic-comparison.md#why-each-difference-was-kept) |
| Options, fields of replies, the types of a record's fields, and remedies for type errors | Already in `--help`, `openapi.yaml`, the Javadoc and the messages |
| Four tables of metrics in the internals | Those to act on are on the page on monitoring. Every metric already describes itself at `/metrics` |
| The roles, the types, forks, retries and clocks, each told two or three times | Once, with links |
| Second examples, the console's visible labels, glossary entries that the data model defines, and what each fixture holds | Deleted |

About 1,250 words moved to the journal. The rest was deleted.

## What did not shrink

The first plan took a fifth from the guide and a seventh from operating. The guide gave a sixth, and operating 6%, since nearly every sentence there decides an answer or guards against a loss.
The internals made up for it. The page on rights grew, as it took over the rules for constraints. It, the types of queries and the rules of CSV are still dense.
They can get shorter only if the rules do.

## How it was checked

A model did the rewrite and these checks. Nobody who was new to Varve has read the result.

- The tests that run the manual's commands, queries and recipes passed unchanged.
- The tutorial ran from the new text on real processes. So did replacing a storage node, an encrypted backup with a restore to an earlier moment, and `recover`. Only ports and folders were adapted.
- Eight kinds of type error were sent, and each message gave its remedy.
- Old and new pages were compared, and every name in code font that had gone was listed. About 30 rules and limits had been lost, and were put back.
- About 55 of the details that left the internals were searched for in the code and the journal. That is a sample, and some unexplained constants may now have no reason in writing.

**Wrong at first.** The shorter rule for an import's keys said that `varve transact` refuses to go on from a lone transaction. It does go on, as the code showed.
A summary said that no old disk undoes a revocation, which holds only for a minority of them. Shortening a rule is the easiest way to make it untrue.

## A second reading

A model that had no part in the rewrite then compared all 43 changed pages with their old text. It checked doubtful sentences against the code, `--help`, the Javadoc and `varve demo`.
It found 18 places, and mending them added about 180 words.

| Kind | Places | Examples |
| --- | --- | --- |
| Untrue, or wider than before | 5 | After a disaster, only the tokens that the kept directory has go on working, and the page had come to say all. A run of several transactions cannot have its plain key refused if that is saved. What delays a further `db/unique` is the size of the other attributes, and not their number |
| A rule or remedy that stood nowhere | 5 | `varve transact` goes on from a lone transaction. A total of a whole and its parts needs `identity`, which the error's message does not say. A pipe can be kept in another folder |
| Words whose definition had gone | 3 | Swap, EDN and stretch |
| A sentence that had lost what it leaned on | 5 | "Such a rule" had come to follow the rule that it did not mean. The example of opening a sealed value no longer showed its type |

No call, option or field of the public interface was lost. Of the names in code font that left the manual, those of Java and the commands are in the Javadoc and `--help`.
The rest are examples, the calls by which SQL drivers list tables, internal calls and tests, and the metrics of inner work.

The worst of these came from dropping a short qualifier, such as "that OLD lists". The earlier search for lost names could not find that kind.
