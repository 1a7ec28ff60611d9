# W363: a read with `with` as of t changed once anybody saved a new entity

## Found by

A model that recorded clients' calls, and asked every read of the past again.

## How it showed

A claim that was tried as of t = 2 had the id 4194304. After an unrelated new claim was saved, the same read gave it 5242880.

## Cause

A value of the past keeps the last family of the newest basis that its peer has heard of. That is right as a bound, but the allocator numbered tried entities from it.

## Fix

A tried transaction starts its families at `Ids.FIRST_TRIED_FAMILY`, whatever has been saved. A new component of a saved entity still joins that entity's family, by the members that it had at t.

The last family as of t is stored nowhere. A binary search for it would take about 30 fetches, and a restore's gaps and annexes break the order that it needs.

## Cost

A tried entity no longer has the id that it would get if it were saved next, which no page promised. The tried transaction's instant is still the time of the try.

Each restore skips up to a 27th of the families that are left. So saved families could reach the tried ones after some 150 restores in a row, and tried ids would then follow the newest basis again.

## Tests

`TriedIdsTest`, and `past_what_if_changes.py`.
