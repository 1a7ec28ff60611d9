# Writes, tried

A model that had written none of 0.7.0's changes to refusals, constraints, imports, histories and the serial stage tried them on real processes, at 2153bb74.
It began from the manual. It read the code before the trials of functions' reads, of limited writers, of the first date and of Java.
Four cores were shared with a full test run, so the waits here are long. It found no loss and no wrong answer.

## Finds

| | What happened | Now |
| --- | --- | --- |
| [C356](bugs/C356-fill-beside-writes.md) | `varve fill` took ten minutes for 30,000 entities while others changed them | Fixed |
| The manual | A diff by `["review/of", ["claim/number", "C-1"]]` does not lead from the review of an earlier C-1 to the present one, as a diff by the number does. It does name the other reviews | The manual says so |
| Left as it is | A transaction that both fills the last entity and makes the composite unique is refused, though other constraints are judged on the state after | Its message gives the remedy |

## Refusals

Each payment had a key, and a swap or a function of up to 400 ms that refused it while a gate was shut. The gate opened and shut at random.
Calls had limits of 1 ms to 5 s. Over HTTP a third hung up early, and copies came up to 2 s late. Half of the refused payments were sent anew. Writers were killed or paused meanwhile.

| Through | Keys | Saved twice, saved though refused, or lost |
| --- | --- | --- |
| HTTP and Python, with about a dozen by `varve transact --key` and `varve import` | 2,514 | 0 |
| Java, on two connections | 1,259 | 0 |

All 366 copies that were sent afterwards, with the gate open, got `refused-before`. Three keys that 0.6.0 had refused were still refused after an upgrade, and a higher attempt committed.

## The serial stage

| Trial | Checked against | Result |
| --- | --- | --- |
| 12,012 requests on a few entities: 107 deletions of entities with up to thousands of refs, new refs, refs in tuples, components, unique values and composites, swaps, functions, `db/unchangedSince`, and lists of up to 3,000 values. Two faults of the writer | A replay of the log: each deletion's exact facts, each request's effect, no dangling ref, one holder, no lost update | No difference |
| 1,629 saved calls of a function or a spec that made random reads, whole or in part, of every index and of history, while others wrote. Nine writers were killed | The same request, tried with `with` on the transaction before | No difference |
| A limited writer, while an admin moved claims and parts or changed the policy 248 times | Her rights just before each of her 268 commits | None was outside them |
| A deletion of 300,000 refs, while two clients added more | The refs left | None. It took 8.8 s, in which a third client committed 144 times and waited 1.7 s at most |

## W303, W304 and W305

- **W303.** No route gave a unique composite that an entity lacked: data in the defining transaction, a second source alone, a source on a transaction or an attribute, writing the composite itself, `with`, an import, or 40 races of the definition with the first data.
  A fill handled every type of source and a killed writer, and undid no other write. On a database in which 0.6.0 had paid a cheque twice, `verify` failed and the fill listed the duplicates.
- **W304.** About twenty shapes of undated transaction were refused over HTTP. A plain one was also refused by `with`, `varve transact`, both kinds of import and a fill, and after a restart, a takeover and a restore. None slipped in behind the first date while three clients raced it.
- **W305.** JSON, typed JSON, EDN, Python and the commands named the other holders. So did composites, tuples, nested lookup refs, later pages and each past basis. Exports, streams and queries of history refused. Four roles and a withholding revealed no hidden holder.

## The console and key sets

In Chromium, with five tabs, nothing of the last caller's was shown or sent after a sign-out or a change of caller. The tabs held a draft, a search in flight, a record and another page, and went Back, Forward and reloaded.
After a loss of rights, each CSV came with a warning or not at all.
Rotation worked beside five sets of odd keys, some with the new key's id. A set with no usable key withdrew the old one.

## Not tried

Java for W304 and W305, SQL, a rolling upgrade under load, faults of storage nodes, and a search of the stored bytes for a refusal's words. The commands had few runs beside faults.
