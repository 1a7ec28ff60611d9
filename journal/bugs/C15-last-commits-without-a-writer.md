# C15: without a writer, the last commits could not be read

## Found by

The manual admitted it, and two models that tested the writer and the record confirmed it.

## How it showed

The writer was lost, and then a standby that had taken its promises. Three transactions were acknowledged, and two could be read until there was a writer again.

## Cause

Members prove a commit by comparing logs, which works only until they promise a later epoch.

## Fix

A voting member in that state, whose lease has been free for one to two seconds, runs the ordinary election, commits the watermark of its epoch and lets the lease go.
It is as safe as any writer. Storage may therefore promise, beat and append, but only watermarks.

## Cost

Members of earlier releases refuse those calls, so it works once all are upgraded.

## Tests

`UnattendedTest`.
