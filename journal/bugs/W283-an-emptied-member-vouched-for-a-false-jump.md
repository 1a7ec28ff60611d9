# W283: a member that began on an empty disk during a false jump made writes follow it

Found by a model that tried the fix of [W270](W270-a-newcomer-vouched-for-a-false-jump.md).

**How it showed.** The one machine of a group of two jumped a day ahead. A member was emptied and started, and the next write was dated a day ahead.

**Cause.** That member had not seen the jump, so it believed the clock. The nodes that doubted it took its word.

**Fix.** The file `clock` says when its record began. A node that doubts a jump counts only members whose record is older than its doubt.

**Rejected, by reasoning.** Having the emptied member take on the others' doubt: where a slow clock has just been set, that would make a majority slow.

**Cost.** A sixth field in `clock`, and the call `clock.began`, made only during a doubt. If a slow clock is set and a member that is needed to confirm it then begins empty, the step needs `varve accept-clock`.

**Limits, by reading.** A member of 0.5.0, or one whose machine has restarted, still counts. So can an emptied one that began before the doubter first saw the jump, as when the doubter was down.

**Tests.** `ClockWatchTest.membersThatBeganAfterAStepDoNotVouchForIt` fails in all three cases if the answer is ignored. `SteadyClockTest` covers the file.
On the real programs, in one run each, the first case held, and a group of two still wrote 3 s after its slow clock was set.
