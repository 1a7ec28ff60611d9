# L58: a second salvage to one place could leave an unsound backup

**Found by** a model that tested the operator's tools, by reading. It was reproduced on a simulated cluster, and not with real processes.

**How it showed.** Two salvages to one place lacked different index runs. If the second kept fewer, it reported success, and `verify` then said "the sealed log lacks transaction 1". If it kept more, it was refused as unsound.

**Cause.** A salvage that cuts the catalog within a stretch writes the first part of that stretch anew. It always named it job 1 of the next epoch. A store keeps a sound piece that already has the name, and a backup trusts the jobs that its predecessor checked.

**Fix.** The job's number is a hash of the range of transactions, above any that an indexer gives (`CatalogPrefix`). So a lagging survivor cannot take a later indexer's name either. It is not drawn at random, so that a restore which is run again writes the same segments.

**Cost.** None. It is not on the path of a read or a commit.

**Test.** `SalvageTest.salvagesThatKeepDifferentRunsMayGoToOnePlace` failed in both orders without the fix.
