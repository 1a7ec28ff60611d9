# Under a policy, `varve transact --key` saved a payment twice

## Found by

A model that used the commands as an adopter would, from the manual alone.

## How it showed

An adjuster's file shrank to one transaction, or grew from one. The payment was then saved both as `K` and as `K/1`.

## Cause

The command chose between the two forms by a query of `db/txKey`, and took what the policy hid for unsaved. By reading, an earlier run's request could also be held up under one form while the other was saved.

## Fix

It asks the writer, by inquiries with `attempt: -1`. A run of several first has the bare key refused, at a multiple of a large prime, which later runs know for a mark, and use `K/1`. A first version took any high attempt for the mark, and `CommandsTest` caught it with one from a clock.

## Not chosen

Always numbering would change the key of a lone transaction, which callers look up and send again over HTTP.

## Cost

With a caller's `--key`, up to three short calls in place of one query. A run of several stores one refusal.

## Tests

`RunKeysTest`, whose runs have no way to query.
