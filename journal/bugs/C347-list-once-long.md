# C347: writes to a list that was once long held up all writes

## Found by

A model that tried growth and odd shapes (the check list_once_long).

## How it showed

An inbox had once held 1,000 values, and 200,000 had passed through it. With 50 small writes a second to it, the median commit of another claim took 4 s.

## Cause

The writer's cache leaves out an attribute whose values pass 4 KiB, and never took it back. Each write walked the list's history, and again in the serial stage if another write had come between.

## Fix

- A write to a list that is not cached asks only about the values that it names. Its turn [brings that answer up to date](../turns-from-memory.md), and walks nothing.
- Such a write also reads the family again from its current facts, and the cache takes that if the list now fits. Tries that fail rest for a second, and ten times as long as they took.

The family is made anew, and not mended, because leaving an attribute out leaves its old values in the other members' records. The saved files are unchanged, so a list that 0.6.0 left out is taken back too.

## Cost

Each write to a list that is long now still walks its history, beside the serial stage.

## Tests

`PresentTest.aListThatHasShrunkIsKeptAgain`. `PresentModelTest` holds the cache against a plain database while lists grow and shrink, with evictions and restarts from its files.
