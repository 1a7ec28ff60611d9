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

## Swaps and lookup refs

That still left an admin's copy of an application's swap, which is what the load under a policy sends, while it withholds a note twice a second.

| Way | Result |
| --- | --- |
| Note that the first caller saw nothing withheld | Not built. An application sees everything, and the withholdings change between the copies, so it would reach none of those |
| Record which facts a refusal rests on | Not built. They are read in preparation, in the serial stage and in functions' processes, and one that was missed would be a leak |
| Go by the attributes that the request names | Chosen |

A `cas` or `lookup` conflict is found before anything reads whole entities. Unless the request calls a function or changes the policy, it rests only on attributes that the request names, and a name keeps its attribute for good.
So a caller who may read every attribute hears it, if nothing of those attributes is withheld now. That takes no record, and holds whoever was refused first and however the rights have changed.

## What remains

If the first reply quotes a fact that is hidden from the second caller, no fix exists: to repeat it is the leak.

The three attempts do not reach a reply that happens to quote no such fact, if its request calls a function, if it has another reason, if an attribute that it names has some withheld fact, or if the caller's rules are narrower.
Only a record of the facts would. `FinalRefusalTest.thoughThatFunctionMetNoWithheldFact` is expected to fail. `norIfItCallsAFunction` sends the same request, gets the same first reply, and must not hear it again.

## Cost

32 bytes for each refusal of a viewer, for ten minutes. A copy may take up to four more look-ups, and be parsed once more. On the path of a commit, each request notes the last committed t.

## Tests

`FinalRefusalTest.anotherCallerIsToldTheSameIfNothingIsHiddenFromThem` failed before the first fix, after which the finder's script passed in one run on real processes.
`andIfOnlyAnUnrelatedFactIsWithheld` failed before the second, which was not run on real processes. `butNotIfTheirGroupsDifferOrMoreHasBeenWithheldSince` guards against a leak.
`evenIfTheyAreInOtherGroups`, and the first two cases of `anAdminHearsItUnlessItMayRestOnAWithheldFact`, failed before the third. Its other cases guard against a leak.

After the third, `run_rights.py --seed 5100001 --rate 40 --faults late --alone --seconds 80` ran once, on three cores where it needs ten. Copies of 68 refused requests came from another caller, and each got its refusal again.
That run failed all the same, with 34 timeouts and late calls, and was too short for two of its planted errors.

## How it ended

Release 0.7.0 repeats no refusal, so every caller's copy gets `refused-before`. A higher attempt is judged by its own caller's rights.
The code and the tests that are named above have gone. See [Refusals without their words](../refusals-without-words.md).
