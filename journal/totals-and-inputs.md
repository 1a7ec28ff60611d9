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

## Fees and rates

A third test found five more short totals (W395 and W397). Each had a number that is no fact: a constant, an argument or a given row. A fact has its entity, but nothing says whose such a number is.
The check had a list of the ways to find that out, and passed any other. Now it has two bounds:

- The *narrowest* source is what `Trace` finds, as before. None may have two rows, or another aggregate would multiply it.
- The *widest* adds every variable that the number may count for (`Pickers`). No row may have two of those.

So a total is answered only where both readings agree. Otherwise the refusal gives both, and `:with` says which is meant.
The widest starts from the columns of a given row, the arguments of branches that have numbers of their own, or, for a constant with no `:with`, all variables.
It takes whatever leads to those, and whatever lies on any way between them and a variable of `:with`. What hangs on one variable only narrows the matches down, and is left out.

A branch's number is now its own in any function, but for the digits of `round`, an index and a default. That holds for an argument too, and passes to the rules that call it.

`TotalsTest` now composes such totals from a way to a name, a way to pick by it, a filter and a body that hides them. It failed each of these attempts:

| Attempt | What it missed |
| --- | --- |
| Follow only from a value to its entity, and on to those that refer to it | A join by value, which has no direction |
| Add the shortest way to `:with` | Any clause that has both ends is a shorter one |
| Stop beside any variable of `:with` | A filter on a many-valued attribute hid the way to the covers |
| One source for both checks | A wider source let another aggregate's rows multiply a fee |

A rule of several bodies gives one source, the widest. That let another aggregate multiply a rate (W408), so beside one the rule is used a second time, for the narrowest.
The search also ends at whatever has one value for what is counted, since any other way to that is a filter (W407).

A constant in a branch that reads the tags itself still counts once (W413). It has the shape of "1 if any payment is large", which a refusal would break.

To watch every variable was rejected without a trial, since any filter with two matches would refuse a right total, and advise a wrong one.

## Inputs

`Reader` tried each reading of an input until one suited every clause, so a further clause could change the winner. Now the closest want decides, every other must agree, and numbers that share a variable are widened to one type.
A test such as `number?` excuses only a value that it keeps away.

`Calls.excusing` was to be deleted, and was narrowed. `(or [(= ?p "*")] [(re-find ?p ?s)])` is an optional filter as the manual gives it, and `"*"` is a text on which the function fails.
It now excuses only a value that a branch tests for, and a number only as a divisor of zero.

A branch's keyword that is no ident at the basis stays a label for ever. If it has a namespace and meets entities, it must be an ident today. One with no namespace, such as `:none`, is passed over as before.

## Size

The package `typing` has about as many lines as before, but only because the totals, and the adapters of functions, moved out of it. Counted with them it grew by about 1,100 lines.
