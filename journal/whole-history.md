# The history of a whole claim

## The problem

A history with components listed every datom of everything that had ever been a component. Moving a payment from one claim to another
showed the flaw: the first claim's history went on to list the payment's later changes, its diff had no row for the amount that had left,
and the second claim's diff had none for the amount that had arrived. The reference model shared the rule, so thousands of random
comparisons had agreed with it. The model had been written from the implementation's definition, not from what a reader needs.

## The rule

A transaction's rows are the difference between the whole claim before it and after it, as a pull of `*` shows them. A diff then
leads from one whole to the other by construction, and the last row about a fact names the transaction that made it true of this claim.
Both models now compute exactly that, from two full states for each transaction.

The cost is that a row may be in no frame of the log: the move is credited with facts that it did not write. Keeping the writer's t for
such rows would put a change in a claim's history on a date when the claim did not have it.

Two more cases fell out of the rule. Changing `db/isComponent` moves facts in or out as a ref does. And an amount that goes from 1.5 to
2 to 1.50 used to cancel out of a diff, although the two pulls differ.

## Computing it

| Option | Verdict |
| --- | --- |
| Replay the claim, and find its tree again at each transaction that changes a ref | Quadratic in a claim that gains a note at a time. It is what the models do. Not built in the product |
| Find when each member belonged, and then read every history again for its rows | Decodes everything twice, for the sake of claims that are rare. Not built alone |
| One walk that does both, with a second only if a member turns out to have belonged for longer | Chosen |

The walk is breadth first, so a move between two parents at one depth is known before the child is read. Only a move between depths, or
a cycle, needs the second pass. An attribute's values are held only while a join or a departure lies ahead, so a component that was
created in place and stayed holds none.

The times at which an attribute was a component's are in the schema. Reading them from the attribute's own history would have added
family 0 to every cold history.

## Figures

Cached histories with components, without their authors, on one thread, by its processor time. The machine was shared and at a load of
over 20, so each figure is the median of four alternating runs, with their range. The rows were checked to be the same for every claim.

| Claim | Before, a second | After |
| --- | ---: | ---: |
| 54 facts | 110,000 (97,000 to 146,000) | 115,000 (90,000 to 141,000) |
| 708 facts | 13,300 (12,800 to 14,400) | 12,400 (12,000 to 13,600) |

The ranges overlap, though the large claim may take 5 µs more. A cold one is still one fetch, which a test holds.

## Pages of a giant

Facts are stored by entity and a history is listed by time, so every page walked the whole claim. For 200,000 notes (600,000 rows) in
pages of 50,000, that took 3.5 to 5.0 s with warm caches, against 0.1 s for a pull. The times here are from a machine with a load of 70.

| Option | Verdict |
| --- | --- |
| Pass over members that join after the page's last row | Kept, as it serves the first page. Alone it can only halve the total |
| Keep a list of which members changed in which transaction | Not built. The root holds a third of the rows, and every page would still read it |
| Sort on disk | Not built, for the size of it |
| Keep the rows beyond the page, up to a quarter of the memory for reads | Kept: 0.85 s in all, and about the same in pages of 5,000 |

Rows are read ahead only once a caller has come back for a second page, and they give way to any read that needs the room. The total is
still a walk for each 20 MiB of rows, which the limit of 500,000 members keeps to a few for ordinary notes. Passing over members has a trap: a walk that
meets a member twice hears rows twice, and so cuts off too early. It then finds all the members again before it makes the rows.

Authors are fetched 2,048 transactions at a time, not 256. That takes 8,000 of them from 32 fetches in a row to 4, but on loopback the
gain was within the noise: each author decodes its block from the start, and that is the larger cost.

## Answers that came back empty

A stored keyword in an entity's place matched nothing. Taking it as an ident, as Datomic does, makes the answer depend on which clause runs
first. So does an error raised when a keyword reaches an entity's place, since the other order only compares a long with a keyword.
The check therefore reads the query and the schema before any row: a variable that one clause gives a type that is no entity's, and
another uses as an entity. It follows rules, and exempts the caller's arguments, which take any type that fits. It cannot see through
a pattern whose attribute is a variable. Such values are of every type, and picking the entities among them is a fair use.

A history view resolved a lookup ref among the facts that hold, so a retracted record had no past. It now falls back on the last holder,
as the history call did. Matching every holder would make one name stand for several entities. A query can ask for that with the value
in a pattern, which is what the console does.
