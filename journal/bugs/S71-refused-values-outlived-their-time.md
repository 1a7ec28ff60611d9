# S71: refused values outlived their ten minutes

Found by a model that tested upgrades. The second case was admitted in the manual.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A member that was down at the upgrade kept the values in its live journal file | It copied the purge before the emptied refs, so the new file began with the old values | It begins another file once all the writer's refs are current |
| Values stayed while no writer ran | Only the writer deleted them | A keeper deletes replies that it has held for 640 s |

**Limit.** A keeper's count starts again when it restarts. Files that a member has given up are still the operator's to delete.

**Tests.** `RestartTest.aMemberThatMissedAPurgeKeepsNoValueThatWasReplacedBeforeIt` and `PutTest.theRepliesOfRefusalsGoAfterTenMinutesThoughNoWriterRuns`.

**Cost.** One more small journal file at each start of a member that has seen a purge.
