# W172: `Embedded.open` with an identity believed a jump of the clock

Found by a model that tested upgrades.

**How it showed.** An application started while the clock was a year fast for 15 s. Every later transaction was dated a year ahead.

**Cause.** That one overload passed the process's shared clock, which never reads the file `clock`, and then overwrote the file.

**Fix.** It resumes from the file, as its siblings do. `Embedded.restore` makes a new directory, and has no earlier reading to doubt the clock by.

**Test.** `ClockTest.everyWayOfOpeningDoubtsAJumpSinceTheLastRun`, in `node`.

**Cost.** None.
