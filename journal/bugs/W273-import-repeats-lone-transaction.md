# An import saved again what `transact` had saved alone

## Found by

A model that tested the clients, by reading. The fixer reproduced it.

## How it showed

`transact --key K` and then `import --key K` of one transaction saved it twice, from a file or a pipe, in order or not.

## Cause

`transact` saves a lone transaction as `K`, and the import looked only for `K/1`.

## Fix

If `K/1` is not saved, the import looks at `K`, and is a `conflict` if that is the same request. The first attempt missed `--any-order`, as the rerun of the commands showed.

## Not chosen

Refusing whatever `K` holds would stop a schema and its data from sharing a name.

## Cost

One more call at the start of a new import.

## Tests

`ImportPassesTest.aTransactionThatWasSavedUnderTheBareNameIsNotSavedAgain`.

## Moved, or given a key

A model that tested the clients found it saved twice if a new transaction had been put in front of it, or it had been given a key. Only a first transaction without a key was compared.
`BareName` now compares every unsaved transaction with what `K` holds, unless an earlier one of the input has `K` as its own key. While `K` is saved, that costs one more hash of each.

`RunKeysTest.aLonePaymentIsNotImportedAgainOnceItHasMovedOrHasAKey` failed before this.

## Still in flight

Neither command saw what the other had on its way, so both saved it. A first attempt had the import load an invalid transaction under `K`. That shut out a held copy of attempt 0, but not one of attempt 1, since a load cannot name an attempt.

An import that has an unsaved transaction without a key now does what `transact` does for several. Before it checks anything, it has `K` refused at the marked attempt, by an ordinary offer that 0.5.0 takes too.
A held request is then saved already, and is seen, or never commits. A later lone `transact` finds the mark and uses `K/1`, the import's own key.
If `K` is saved and `K/1` is not, the import shuts out `K/2` too ([after its checks](C342-ended-import-blocks-transact.md)), which is where `transact` goes on. Its own session begins later, and so may use that key.

`transact` sent a refused request anew at the next attempt, even past the mark. So by reading, two runs of it could race in the same way. It now stops with a `conflict`. A `transact` of 0.5.0 still goes past the mark.

It costs such an import four more calls and one stored refusal, or twice that. A request over HTTP whose key is the import's bare name needs a higher `attempt`. Nothing is on the path of other commits.
An import whose transactions all have keys shuts nothing out, as `transact` does not: giving one a key while it is in flight under another makes it another transaction.

In `RunKeysTest`, `aLonePaymentThatIsHeldUpDuringItsImportSavesNothing`, `norDoesOneThatFollowsALoneOne` and `aLonePaymentThatOvertakesItsImportIsSavedOnce` failed before this. `aRunDoesNotSendAnewWhatAnotherHasShutOut` is for the resend.
On real processes the two commands were started together, with a delay that was tuned towards a tie. Before the fix 2 of 20 payments were saved twice, and after it none of 25.

## What no fix can do

A transaction whose data was edited meanwhile is not recognised, and no fix can do so. `K` then holds data that the import lacks, just as when a schema and its data share a name. The same calls must be refused in one case and saved in the other.
