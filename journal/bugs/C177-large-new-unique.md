# C177: making a large attribute unique, with no index, held up writes

It was what was left of [C32](C32-new-unique.md).

## Cause

The writer's interim index holds a million values for each GiB of heap, and 3 million at most. With more, the serial stage read every value for the check, and for each write of the attribute that it judged again.

## Fix

The rehearsal counts the values up to that limit. Past it the change is `too-large`, and the message says to add `db/index` first, as the released manual advised.
While that index is being built, the change is `overloaded`. The count is kept with the request, so the serial stage reads nothing to refuse it.

The limit is never under 100,000, so that a small embedded database is not refused what costs it little.

With 4 million values and a limit of 1.6 million, on three cores, `varve transact` was refused in 2.1 s, its start included. The slowest of 40 writes beside it took 34 ms.
Straight after the import, while the indexer was merging on the same cores, the refusal took 19 s and the slowest write 1.3 s.

## Cost

One more pass, outside the serial stage. A program that made such an attribute unique in one step must now take two.

## Tests

`EffortTest.norIsOneThatOutgrowsTheWritersMemory` and `moreMemoryAllowsMoreValues`.

## Several attributes at once

Each interim index had half the room of the one before, however little those held, so the thirteenth small one did not fit. They now draw on one count of free values.
A large attribute that still finds no room is `overloaded`, and is not read in the serial stage. A survey passes over what its own transaction retracts, so a repair beside the constraint needs no scan there either.

`EffortTest.severalAreNotReadInTheirTurnToBecomeUniqueTogether` now passes, beside `oneThatOthersHaveLeftNoRoomForIsNotReadInItsTurnEither`.

## A successor with a smaller heap

It has no room for the interim index, so the serial stage read the attribute for a write whose look-up had not been made ahead. Such a write is now sent back to be prepared again, and is `overloaded` after five turns.
Two interim indexes of 100,000 values now fit any heap, for at most 9 MB. That restores the bug's first test, 1,000 values in 4 KiB, with its bound of 20 facts.

`aWriterWithNoRoomForAUniqueAttributeReadsItOnlyAheadOfAWritesTurn` and `norIsASmallOneHoweverLittleMemoryTheWriterHas` fail without these changes. Neither was run on real processes.

## The last passes in the serial stage

| It read | Now |
| --- | --- |
| Up to 100,000 values, if the interim index had been given up | The survey finds the holders of the values that its own transaction asserts. If others have asserted any since, it is sent back |
| A whole attribute, to count it and fill an interim index, if its index was dropped after the survey | It is sent back. A turn never fills an interim index |
| Every tuple with a ref, if an entity to be retracted had gained a component since the search | A new entity needs only the tuples since. For an older one it is sent back |

`EffortTest.norIsASmallOneWithTooManyDuplicatesForAnInterimIndex`, `oneThatLostItsIndexAfterItsSurveyIsSentBackForAnother` and `soIsOneWhoseEntityHasTakenAnOlderComponent` failed before this. The first read 73,006 facts in its turn.

The cost is that such a change is `overloaded` if other writes spoil five surveys in a row.

Up to 10,000 tuples are still read in a turn, and any number after two spoiled searches. A function that picks another entity to retract each time that it runs would otherwise be `overloaded`, which was [C313](C313-function-that-deletes-is-overloaded.md).
A function that has to run again may read whatever it likes, within its 30 s, as the manual says.

## The end of it

The serial stage now [cannot load or scan](../turns-from-memory.md), so a retraction whose search has not covered its entities is sent back each time. From its second miss the stage waits for it, for up to 40 ms.
Where the search takes longer than that and its entities never stop changing, it is `overloaded`.

The test that was expected to fail asked for a save in the very turn after the second spoiled search, which only an index of the refs in tuples could give.
`EffortTest.oneWhoseSearchIsSpoiledAgainAndAgainReadsLittleInAnyTurn` has the same history and the same bound, and allows one more preparation. `MissedTurnsTest.callersWhoEachDeleteTheOldestTaskAllGetOne` guards C313.
