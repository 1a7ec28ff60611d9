# W54: a transaction overtook an admin's, and got a false `lookup` conflict

## Found by

A model that tested the clients.

## How it showed

In about 80 chains of 100, B was refused for naming the key of A, which had been sent just before it with `transactAsAdmin`.

## Cause

The writer read the list of tokens from storage before it gave an admin's offer its place, so B arrived first.

## Fix

The offer takes its place at once, and waits there for the check of its token.

## Cost

None seen. Not measured.

## Tests

`ChainTest.oneThatIsSentAsAnAdminIsNotOvertaken`. The check `chain_behind_admin`.
