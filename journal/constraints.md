# Declared constraints

## The problem

In an adopter's trial Varve saved a negative reserve, the status `opne` and an exposure as a claimant, and deleting a party silently took it off its claim.
Predicates needed a jar on every transactor, and a spec ran only if the writer asked. [The manual](../docs/guide/data-model.md#constraints) has the rule, which was written before the code.

## Where they are kept

The facts at t = 0 cannot change, and a writer of 0.6.0 must not pass a constraint over. Three ways were weighed, and only the last was built.

| Way | Why, or why not |
| --- | --- |
| Symbols in `db.attr/preds` | No new attribute. But 0.6.0 would stumble only on an assertion, and let a retraction break a rule. A bound could not be replaced, or queried |
| Attributes that the first declaration makes | No step for the user. But no frame has facts of an attribute that it defines itself, and any writer could stop every node of 0.6.0 by a line of schema |
| Attributes that an admin's `db/enableConstraints` makes | As rights do. One has a type that 0.6.0 does not know, so such a node stops there, and the admin picks the moment |

A bound may be of any type, so it is stored as text. The allowed values are one value, and not many: with many, a retraction that is spelled otherwise than the assertion would silently do nothing.

## One check for all

A rule is kept or broken entity by entity. A rule that held before a transaction can break only at a few entities, which its changes name. For a new rule, a survey beside the serial stage lists where it was broken,
and the same reckoning runs on each transaction since. So writes that commit meanwhile spoil no survey.

The rule that a unique composite covers every entity says that each source requires the composite. It now runs on this check, and its own survey, of 108 lines, is gone.
It is judged on the state after, so one transaction may now fill the last entity and add `db/unique`.

Most checks read nothing. A new entity has all its facts in the transaction, one that replaces a value already had what that requires, and a lookup ref shows that its target has that attribute.
The rest read the writer's current values, which a draft already watches. Only taking a needed attribute from a target reads its refs.
The survey of a ref sorts 250,000 targets at a time and merges them with the needed attribute, where a look-up for each would be a read from storage.

## Measured

Two clusters held the same 1.8 million facts of the standard load. In one, 44 of the 54 attributes had constraints: bounds on every amount and instant, lists on every code, required attributes on claims, parts and parties,
and on every ref a target's attribute. For people that was the name and not the key, so that it had to be read. Each cluster took the same 8,000 further transactions in turn, from 128 callers, on three cores of a crowded machine.
The figure is the writer's processor time for a commit, without its compilers, over the last ten rounds. Waits were not compared, and neither was a store that outgrows the writer's memory.

| | Without | With | |
| --- | --- | --- | --- |
| At first | 149 µs | 168 µs | 12% more |
| Once only the attributes that a rule relates to others are followed | 133 µs | 144 µs | 8.5% more |

Single rounds ranged from 4% less to 37% more, so the second step's own gain is within the noise. The standby kept warming itself for longer with constraints, which was not looked into.

Declaring them all took under 4 s more than an empty transaction. A transactor of 0.6.0 then never became the writer. In the other cluster it did, and saved a negative amount.

## What went wrong

- The aim was 600 lines, net. It took about 670.
- `bin/bench run` refuses a store that has a transaction which is not of its load, so a small program sent those above.
- A declaration under a long run of writes was tested only a few transactions deep. One whose survey takes minutes has that many transactions to read afterwards, and has not been tried.

## Under the standard load

`bin/bench run --constraints` makes a store that declares constraints on 49 of the 54 attributes, much as above. Its second and third transactions do that, so every other keeps its number, and the load and the audit are the same.
The aim is that commits are at most a tenth slower. Two stores took turns on an idle machine of 32 cores, at 3,000 tx/s and 12,000 reads a second. Every audit passed.

```sh
bin/bench run full quick --peers 27 --warmup 35 --ramp 15 --seconds 25 --constraints --dir STORE
```

| At first | Without | With |
| --- | --- | --- |
| Commit, median, ms | 2.50, 2.88, 2.94 | 3.10, 2.83, 2.70 |
| p99 | 7.8, 9.9, 11.1 | 10.7, 13.8, 11.4 |
| Both transactors' cores | 1.2, 1.2, 1.3 | 1.4, 1.4, 1.5 |
| Cores that the host took | 0.0, 0.2, 0.5 | 0.4, 0.1, 0.0 |

The median was level, but the middle p99 was 15% higher, and so was the processor time.

**One cause was the standby,** which shares the writer's cores here. It replays every transaction until 50,000 have passed the rules. A replay left out a new entity's key unless that was a string, so a constraint refused any that added a payment.
Only 41% passed, and the standby worked at the full rate for 41 s and not 17. Had all been refused, it would never have let up. A replay now makes up a UUID too, and all passed. Refused ones count as well.

| With that mended, on another machine, whose host took nothing | Without | With |
| --- | --- | --- |
| Commit, median, ms | 2.45, 2.26, 2.40 | 2.45, 2.46, 2.38 |
| p99 | 7.7, 8.3, 8.5 | 8.7, 9.7, 7.5 |
| Both transactors' cores | 1.2, 1.1, 1.3 | 1.3, 1.2, 1.3 |

**The aim is met by the middle runs:** the median is 2% higher, and the p99 5%. Single pairs' p99s were 12% and 17% higher and 12% lower, so three runs do not settle that figure to within a tenth.
