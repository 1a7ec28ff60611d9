# L23: after a `recover`, keepers went on by a list that was lost

## Found by

A model that read the segment store.

## How it showed

In a simulation, the keeper list was put back. Keepers ignored the next change, which had a version that they knew. Once they had restarted, the segments
that had moved under the lost list were not found, and an indexer that knew that list could store nothing.

## Cause

Keepers and clients take only a higher version, and compare lists by version alone. Storage nodes do not start afresh in a new era.

## Fix

A keeper that peeks at an older list than its own, or at another of the same version, reads it from a quorum (`ListReader`). If it has truly gone back, the
keeper writes it forward until its version is past the lost one, and adds the keepers that only its own list names. It does the same for a version that a put
or a survey shows. So versions rise again, for clients and earlier releases too, and no node that holds segments drops out.

A keeper that is paused until others have taken the list past its version restores nothing. C107 is the case in which all have restarted.

## Cost

One quorum read whenever a peek lags, and one write for each lost version. Not measured. A lost removal must be repeated, and a keeper that slept through
both the recovery and a later removal may list the removed node again. No format or protocol changes.

## Tests

`LostListTest`. It was not tried on real processes.
