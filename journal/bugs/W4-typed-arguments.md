# W4: arguments kept their JSON spelling

## Found by

A model that tested queries, pulls and values.

## How it showed

The largest of `"9.5"` and `"10.5"` was `"9.5"`, a claim named by two keys was summed twice, a list of tuples matched no decimal, and `:in $ [_ ...]`
multiplied counts (the check typed_arguments).

## Cause

A given value took a type only for the moment in which a data pattern or a comparison met it. Functions, sorts and aggregates saw it as it was
written. The test for "one first row" looked for variables in collections, and not for collections.

## Fix

One pass before the run mends the kind (W4, W30, W32 and W33). `TypeGraph` follows each variable and constant through rules, `identity`, tuples,
`get-else` and comparisons to the attributes that it meets, from the clauses and the schema alone. `Typing` gives each given value the nearest type
that fits, and resolves a name in that pattern's source. A value that fits nothing is an error, unless a default or another branch could equal it. A
`Given` keeps what was written beside its meaning, so a data pattern still reads it in its own attribute and source, and one argument can serve
branches of two types.

## Tried and failed

Giving a name back as its id in a plain column. The comparison with Datomic showed that this breaks the usual way to match rows with their lookup
refs, so a plain column keeps the name, and only aggregates, `:with` and pulls take the id.

## Cost

Each run draws the graph and types its arguments, with one more look-up for each lookup ref. Not measured. An argument that is echoed in `:find` now
has its attribute's type, and the default `0` of a decimal is `0M`.

## Tests

`TypingTest`, and `AnySpellingTest`, which runs random queries under random plans and estimates, with every spelling of each argument, over twin URIs
and decimals.
