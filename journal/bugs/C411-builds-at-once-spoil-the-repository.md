# C411: on a new machine `bin/test` could fail, and spoil Maven's repository

## Found by

A model that ran `.ci/run` on a new machine.

## How it showed

One jar was left with no bytes, and every later build failed with "zip file is empty".

## Cause

`bin/test` starts up to four builds at once. Maven 3.8 resumes downloads through one `.part` file for each artifact, which all processes share, and its lock has a race
([MRESOLVER-25](https://github.com/apache/maven-resolver/issues/806)). Later resolvers [dropped that file](https://github.com/apache/maven-resolver/issues/957). A wrong checksum was only a warning.

## Fix

`.mvn/maven.config` turns resuming off, so each download has a file of its own until it is whole. A wrong checksum fails the build.

The first plan was one download before the lanes start. The formatter, Error Prone and the packaging plugins fetch their jars only when they run, so that would have been a further build.
It would also have left the race to `bin/varve` beside `bin/test`.

## Trials

| | Before | After |
| --- | --- | --- |
| Five times, four builds at once on an empty repository | 1 of 20 builds failed | None failed |
| `bin/test` from a fresh clone and an empty repository, until its builds had ended | | 5 of 5 passed, with no empty jar |

No jar was left empty in these trials, even before the fix.

## Cost

A download that breaks off starts again from its beginning.

## Tests

`builds_share_a_repository.py`, in the lane `downloads`. It holds one build's download halfway. Without the fix, four of its five steps fail.
