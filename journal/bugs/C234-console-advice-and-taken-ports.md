# The console failed at the last day or gave useless advice, and `up` lost a port

## Found by

A model that used the console in a real browser. The port was lost twice in other tests.

## How it showed

9999-12-31 could not be listed west of UTC. Refusals advised command options, cursors or Datalog. `varve up` failed if another program took a port before its node started.

## Cause

That day ends in the year 10000 in UTC. The console passed on advice that is meant for programs. `up` checked its ports once.

## Fix

A span of time ends at the last instant that can be stored, and starts no earlier than the first. The console gives advice of its own, an example of a value, or a link to the first page. If a cold start fails and one of its ports is in use, `up` places the nodes again, twice at most. So it does for the new peers of a running cluster, and `restore` for the storage nodes of a new directory.

## Cost

None.

## Tests

The last two tests of `truth.test.js`, the restore in `browser.test.js`, and `TakenPortTest`.
