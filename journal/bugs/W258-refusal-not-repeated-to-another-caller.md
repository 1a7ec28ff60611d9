# W258: with rights enabled, another caller's copy was not told its refusal

## Found by

A model that checked its record of clients' requests against the promises.

## How it showed

A swap was refused as `cas`. The same request got `refused-before` from another token, though there was no policy, and from the same token after `rights enable`.

## Cause

A reply was stored under its caller's name, so that nobody else heard values that are hidden from them.

## Fix

A second row, under no name, points to the first reply. A caller who has no reply of their own follows it if nothing at all is hidden from them. Any other still gets their own error or `refused-before`.
0.5.0 ignores the row.

## What remains

One withheld fact, however unrelated, gives `refused-before` to every other caller who may not read it, admins included. `FinalRefusalTest.andIfOnlyAnUnrelatedFactIsWithheld` is expected to fail.
Left to try: record which facts a refusal rests on, or the rights under which it was given.

## Cost

16 bytes for each refusal of a viewer, for ten minutes. A copy may take up to four more look-ups.

## Tests

`FinalRefusalTest.anotherCallerIsToldTheSameIfNothingIsHiddenFromThem` failed before the fix. The finder's script passed in one run on real processes.
