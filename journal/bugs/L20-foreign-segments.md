# L20: a storage node took another database's segments for its own

## Found by

A model that read the segment service.

## How it showed

In a simulation, a node that was started on another database's folder, whose `deleted` file was damaged or missing, served the folder as its own and deleted segments when told to.

## Cause

Only that file said whose the folder was, and a node without a sound one wrote a new one in its own name.

## Fix

It first reads the segments' heads, until one names its own database. If the sound heads name only others, it refuses as it does for another's `deleted` file.

## Cost

One head is read at such a start, or all of them in a foreign folder. Not measured.

## Tests

`PutTest.segmentsSayWhoseTheyAreWhenTheListOfDeletedJobsIsLost`.
