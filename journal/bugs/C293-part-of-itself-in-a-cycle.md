# C293: an entity in a cycle of owners could not be given a condition's attribute

## Found by

`ManualRightsTest`, on seeds 5008 and 5033, once it judged refusals too.

## How it showed

An admin had made two notes replies of each other, and some rule had a condition on `note/author`. An adjuster who gave one of them an author got `forbidden`, though nothing else had ever had one. It was in no release.

## Cause

An entity in a cycle is above itself. The guard looked above it in the database after the transaction, and found the very value that was being added.

## Fix

`Rights.isHadAbove` passes over the entity itself. After a cycle it forgets which owners it has cleared, since the new value is above them, and a part beneath them must still be refused.

## Cost

One look-up in a set, when a limited writer adds such an attribute. After a cycle, the next entity's owners are read again.

## Tests

`GuardedWritesTest.aNoteInACycleIsNoPartOfItself`, which failed before the fix.
