# C353: the console's Find denied values that exist, and smaller faults

Found by a model that used the console as an auditor.

| Fault | Fix |
| --- | --- |
| Find missed `TRUE`, `1,200.50` and `2024-3-1` | Find and List respell what has one reading. `1,200` has two, and is still refused |
| It missed `kind/underreview`, since it guessed four spellings of a keyword | The guesses are gone. It walks the index letter by letter, as it does for a text |
| Finding `-35` showed the console's own Datalog | A refusal of a search loses the parts about the query |
| Cluster called failing nodes down, and hid a reason behind a count of segments | `/v1/cluster` says `failing`, and the reason comes first |
| A refused export advised an admin's token | Only the Reads page does, where it helps |

**Tests.** `truth.test.js`, for the first three.
