# W155 and C171: values that the type checker does not follow
Status: open

W155 is what the [type checker](../query-types.md) leaves of W139 and W138. Both cases are older than it, and no fix was tried.

- Arithmetic on a transaction gives a plain long, so `[(dec ?tx) ?p] [(> ?p 6)]` keeps every row.
- In `[?c ?a ?s] [?s :db/doc ?d]` a stored keyword is passed over, like a text. With a constant attribute it names its entity.

C171 came with the checker. It refuses a t in the entity's place of `:db/txInstant`, and a given id cannot be told from a t.
So it also refuses to say that such an entity is no transaction, even where another clause shows that it is an entity.

`UntypedValuesTest` is expected to fail for each.
