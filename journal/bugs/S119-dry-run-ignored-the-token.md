# S119: a dry run ignored the token's rights

## Found by

A model that tested privacy, and had not written the code.

## How it showed

`transact --dry-run` passed what the token could not write, and quoted hidden and withheld values.

## Cause

It judged as a trusted process, while the real run sends the token.

## Fix

It asks the peer whose token it has, and `TxRules.foretell` judges as the writer would for that author. [The design](../csv-read-as-meant.md) has the choices.

## Cost

One more call.

## Tests

`DryRunTest`, `dry_run_ignores_the_token.py`.
