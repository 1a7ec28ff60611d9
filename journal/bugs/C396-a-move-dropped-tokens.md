# C396: a move dropped the tokens that another copy of the directory had added

## Found by

A model that tested the operator's tools.

## How it showed

Such a token got 401 from the new cluster, though `restore` had said that tokens are kept.

## Cause

`KeptCredentials` read only the directory's own files, and only in the first try.

## Fix

`restore` also takes the signed lines of the list in the stopped cluster's folders, and reads the directory's files in every try. See [the design of a move](../moving.md).

## Cost

None.

## Tests

`move_drops_another_copys_token.py` and `move_cut_at_every_step.py`.
