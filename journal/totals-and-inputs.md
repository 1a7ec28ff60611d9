# Totals that take each value once, and inputs with one type

A model that tested Datalog in 0.7.0 found twelve wrong answers of two kinds. Their files are W325 to W337 in [bugs](bugs).

## Totals

Rows are a set of the variables of `:find` and `:with`. A total is right only if those rows and the *sources* of its values go one to one. A source is a fact, a slot, a branch or a given row.
The old check followed a value back to its facts, passed whatever it could not follow, and never asked whether a fact came twice.

`Trace` now ends with the variables that name the source. Where a rule does not show its source, it is replaced by a copy that has the source as one more parameter.
Two rules then have to hold for the rows: the found variables decide the source, and the group and the source decide the found variables.
A `Watch` checks each by a sort, unless the schema proves it. Given rows and the members of a list are checked for repeats directly. What 0.7.0 refused from the text alone is still refused so.

| Option | Why not |
| --- | --- |
| Keep the duplicates | It silently changes past answers |
| Refuse from the text whatever is not proved | It refuses right reports: branches for payments and recoveries, branches by status, a table of rates, and `(sum ?paid) (count-distinct ?claim)` |
| Only a label for each branch | A fact repeats for each further entity that another branch reads |
| Refuse any `:with` that repeats a fact | A stored fee for each claim has the same shape as a reserve for each payment, and would have no remedy. So a further variable of `:with` counts the value once for each of its own, but only in a query that aggregates one variable |

These were weighed by cases, and not built.

The price of checking in the run is that a query can pass on one day's data and be refused on another's. It is never wrong on either.

Processor time for 100,000 payments, on one thread of a crowded machine, as the best of five:

| Total | 0.7.0 | Now |
| --- | --- | --- |
| A sum and a count of payments, which the schema proves | 33 ms | 34 ms |
| The same beside `(count-distinct ?claim)` | 26 ms | 61 ms |
| A sum over two branches with no label | 49 ms | 154 ms |
| Amounts times a given table of rates | 67 ms | 118 ms |

A recursion hands on the source of its first value, since a source for each path need not end. So one fact that two paths bring to the same value counts once.
`count` is no total, and still counts rows.

The first version crashed on a recursive rule that both takes and gives the value. It followed a rule whose copy had no bodies yet. `ReferenceTest` found that.
It also refused `(sum ?twice) :with ?v` over `[_ :invoice/amount ?v]`, which asks for the distinct amounts. The older check `decimal_spelling` found that.

## What a second test found

Three refusals advised a query that gave a wrong total (W383, W385 and W386). `TotalsTest` had followed only one kind of advice. It now also asks a total alone where that is advised.
That showed a fourth: a column that was put in `:with` to tell equal given rows apart was then taken to mean "once for each row".

Some texts have two readings, and the refusal now gives both. A stage's fee for each claim has the shape of a claim's reserve for each payment.
`(* ?r 0.1M)` in two branches may be two surcharges or one value. To take it as one would halve a total on the day that two rates became equal, so it stays refused.
`get-else`, `round` and arithmetic on facts alone have no number of the branch's own, and count once.

A default with a point first stayed a decimal in any arithmetic. That made 10 and 10.0 two groups (W384). It takes the stored type again, and only a division that would drop its fraction is refused.

## Inputs

`Reader` tried each reading of an input until one suited every clause, so a further clause could change the winner. Now the closest want decides, every other must agree, and numbers that share a variable are widened to one type.
A test such as `number?` excuses only a value that it keeps away.

`Calls.excusing` was to be deleted, and was narrowed. `(or [(= ?p "*")] [(re-find ?p ?s)])` is an optional filter as the manual gives it, and `"*"` is a text on which the function fails.
It now excuses only a value that a branch tests for, and a number only as a divisor of zero.

A branch's keyword that is no ident at the basis stays a label for ever. If it has a namespace and meets entities, it must be an ident today. One with no namespace, such as `:none`, is passed over as before.

## Size

The package `typing` has about as many lines as before, but only because the totals, and the adapters of functions, moved out of it. Counted with them it grew by about 1,100 lines.
