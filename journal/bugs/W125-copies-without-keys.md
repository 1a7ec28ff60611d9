# W125: a copy of a file whose transactions have no keys can be saved again

## Found by

The models that fixed L6 and W102, which left it.

## How it showed

- A file that had been imported as JSON was not recognised once it was rewritten as EDN, and would all be saved again.
- An import from one copy of D was cut off for over 30 s, and one from another copy took its turn. Once it was back it saved the calls that it had begun, 8 MiB at most, and then failed. If the other had a copy of its file, those are saved twice. A paused command does the same.

## Cause

A transaction without a key has no identity. The command guards against copies by comparing digests of requests before it sends, and the writer knows nothing of that.

## Fix

Such transactions [need `--key`](../explicit-imports.md), and the writer's check of keys is their only identity. Under one name, copies that run at once are saved once, and a copy in the other format is a `conflict`.

No way to recognise a copy by its content could keep the log's format and the writer's protocol. The log keeps a request's digest, and not the request. A name, a keyword or an instant is a string in JSON and may be either in EDN, so a transaction with n of them
has 2^n spellings, each with its own digest. Only the writer could stop a command that has lost its turn, since it can stand still between any check of its own and its call. The call would have to carry the turn, and the log record who holds it.

## Tried and failed

By reading only. A digest that ignores spelling would not match those that are stored, by which retries are recognised. Never to pass over a silent holder is exact, but one dead machine would then stop all imports without `--key`, for good.

## Cost

The user names each such import. A copy under a new name is saved again, as it always was with `--key`.

## Tests

`FileImportTest.theKeyIsTheOnlyIdentityOfTransactionsThatHaveNone`, `ImportOrderTest.aCopyThatIsSavedDuringTheCheckIsNoInsertion`.
