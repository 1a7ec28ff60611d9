# C6: mutually recursive rules deadlocked a peer

## Found by

A model that tested queries, pulls and values.

## How it showed

Eight callers sent one new query with the rules `odd` and `even`, and the peer never answered again (the check rules_at_once).

## Cause

Each `Rule` examined the rules that it uses while it held its own monitor, and a parsed program is shared. Two plans took two monitors in opposite
orders. An answer that rested on a provisional "can run" was also kept when that proved false, so it depended on who had asked first.

## Fix

`Obstacles` holds the answers for all the rules of a program, under one lock. When a rule proves unable to run, or its examination throws, all that
was found open meanwhile is forgotten.

## Cost

One lock for a program in place of one for each rule. Not measured.

## Tests

`RuleTest`.
