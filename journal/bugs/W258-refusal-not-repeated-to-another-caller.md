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

## Beside a withheld fact

One withheld fact, however unrelated, still gave `refused-before` to every other caller who may not read it, admins included.

The second row now has the t at which the request arrived, and a hash of the reply with its caller's groups and role. Another caller with those groups and that role hears it,
if the policy, the schema and the withholdings are as they were at that t, and none of their rules depends on a record. They would have been told exactly that themselves.

## What remains

That attempt does not reach callers in other groups, rules with conditions, or rights that have changed. There the first reply may quote what this caller may not see, and it must not be repeated if it does.
`FinalRefusalTest.evenIfTheyAreInOtherGroups` is expected to fail. Left to try: record which facts a refusal rests on.

## Cost

32 bytes for each refusal of a viewer, for ten minutes. A copy may take up to four more look-ups. On the path of a commit, each request notes the last committed t.

## Tests

`FinalRefusalTest.anotherCallerIsToldTheSameIfNothingIsHiddenFromThem` failed before the first fix, after which the finder's script passed in one run on real processes.
`andIfOnlyAnUnrelatedFactIsWithheld` failed before the second, which was not run on real processes. `butNotIfTheirGroupsDifferOrMoreHasBeenWithheldSince` guards against a leak.
