# W155 and C171: values that the type checker did not follow

W155 is what the [type checker](../query-types.md) left of W139 and W138. C171 came with the checker. `UntypedValuesTest` has each case, by eleven plans.

## Arithmetic on a transaction

It gave a plain long, so `[(dec ?tx) ?p] [(> ?p 6)]` kept every row. So did `(> ?tx 3.5)`, `(pos? (- ?tx 40))`, a tuple that held a transaction,
and `[?tx :db/txAuthor] [(> ?tx 40)]`, since only `:db/txInstant` marked its entity as one.

Types alone cannot settle it: `(- ?tx ?given)` is a transaction if a t was given, and a count if an entity was. So the checker marks what may be a transaction,
and the row's value tells whether it is one. `TxArithmetic` works each step out twice, with entities and with their numbers. If the results agree, the query is answered.
If not, as for `(quot ?tx 10)` or `(- 9 ?tx)`, it is `invalid`, with `tx->t` as the remedy.

Refusing all such arithmetic would have been shorter. It would have broken right queries, such as the previous transaction and the distance between two.

One case has no fix. In `[?e :audit/note] [(> ?e 40)]` nothing says that `?e` is a transaction, and the same clauses page through entities by id. It is compared as an id, as the manual says.

## A keyword behind a variable attribute

In `[?c ?a ?s] [?s :db/doc ?d]` a stored keyword was passed over. Likewise `(not [?c :claim/status ?s])` held for every claim, if `?s` was an entity and the attribute held keywords.

`StoredNames` now ties the value to its entity, and a rule is told where its caller has an entity. Two simpler designs were dropped on paper:

| Design | Why not |
| --- | --- |
| Convert only from the value to the entity, as for a constant attribute | "Who refers to this claim?" would scan the whole database |
| Count every keyword attribute, `:db/ident` too | Every named entity would refer to itself, and `(not [_ _ ?s])` would find no unused code |

The first version was wrong. Old and new ran side by side on 3,000 queries of `AnyRouteTest`'s generator, and nine that had been refused now got wrong answers.
Each mixed inputs with stored values in one variable. A rule with inputs of its own is therefore typed as before.
After that, all 1,238 right answers stayed, one wrong one became right, and one refusal became a right answer.

## C171

A t in the entity's place of `:db/txInstant` is refused, and a given id could not be told from a t. A number is now an id wherever one clause needs it as an entity,
and no clause that has to hold needs it as a transaction.

## Cost

About 300 lines. Queries with neither a variable attribute nor arithmetic on a transaction run the same steps as before.
Asking who refers to a named entity now also reads the keyword attributes, and scans those that have no index.
