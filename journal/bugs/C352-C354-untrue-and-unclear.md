# C352 and C354: untrue sentences, and messages that named no cause

| What was wrong | Now |
| --- | --- |
| The manual's line for Micrometer missed metrics that appear later, and made gauges of counters | The manual says to serve `metricsText()` |
| "Sending a schema again changes nothing" | It says that an old name is a `conflict` |
| "`varve diff` lists what to undo" for a transaction, though it takes one entity | It names `varve log` |
| A change of type was refused because "facts of the past depend on it", with no such facts | The message gives the rule and the remedy |
| `import` said only "this is not one transaction" of a colour code | It names the code |
| A no-break space in a keyword was shown as a space | Any character that is not printable ASCII is shown by its number |
| `VarveBackupGone` counted all backups together, and missed one of two | It fires for each. So a backup that moves to another address must be silenced for a week |
