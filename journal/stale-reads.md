# One stale read no longer discards a preparation

## The problem

Five faults had one cause: all that was done ahead of a request's turn stood or fell together. So a request [held up everybody](bugs/C372-a-slow-predicate-stops-writes.md), [waited behind another](bugs/C373-a-long-text-behind-a-slow-write.md), or was never saved: [a large deletion](bugs/C374-a-large-claim-cannot-be-deleted.md), [a function of the past](bugs/C375-a-function-of-the-past.md) and [a long request](bugs/C376-a-long-request-while-busy.md).

## The design

| What | Is kept | Until |
| --- | --- | --- |
| An attribute predicate's verdict | By predicate and value, as spelled | The schema or the policy changes |
| A slow spec's verdict | With its reading, and the transaction that it saw, less the new numbers | Either differs. A quick spec runs in its turn, and so sees the real numbers |
| A withholding's or a function's operations | With its reading | A fact that it read changes. The past never does |
| What the largest requests have read | As two sets of entities | A change touches one. The check reads the changes, so it does not grow with the request |

Slow requests have a line apart from those that hold much. It was dropped at first, on the wrong guess that a family's line bounds those that contend: [they refused each other](bugs/C445-slow-writes-refuse-each-other.md).

## What lost

None of these was built.

| Design | Why not |
| --- | --- |
| One question for a whole family | A request that deletes 200,000 entities of as many families still could not be saved |
| Let a draft stand if nothing has committed | It does nothing on a busy database. It is kept only for questions that no footprint covers |
| Run only the calls of a long request again, and splice their results into its plan | A plan's slots are numbered through all operations. Its rules would run again in its turn anyway |
| Give up the large room after each preparation | The request still holds what it has read |

## What is left

- A slow attribute predicate of a ref to a new entity still runs in its turn, since only then is the value known.
- So does a slow spec whose verdict is stale again, [if it can have no draft](bugs/C446-a-slow-spec-with-a-composite.md) or [nothing has committed](bugs/C447-a-slow-spec-on-an-idle-database.md).
- A long request whose function reads a busy fact holds up other writes while it is read and judged again.
- A deletion of over about 150,000 components is `overloaded` for as long as that very claim keeps changing.
- Texts of millions of characters need the largest room, and so can wait behind a large deletion.
