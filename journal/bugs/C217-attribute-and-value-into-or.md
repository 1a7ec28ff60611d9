# C217: an attribute and its value could not be handed to a rule

Found by a model that tested queries.

## How it showed

`(has ?c :claim/cause ?v)` was `invalid`, for an attribute that the query never named.

## Cause

The planner priced the pattern before its attribute was bound, and so tried the value strictly on every attribute.

## Fix

A probe with no attribute reads its value leniently.

## Test

The last case of `MeantAnswersTest`.

## Cost

None.
