# S24: an embedded database that had lost its file `created` replaced its signing key

## Found by

A model that tested the clients gave the lead, and a model that read `Embedded` showed it.

## How it showed

The file is empty, so a copy may leave it out. The database opened whole, but with a new key, and without a word. The old public key was kept, and the secret was gone.

## Cause

Without that file, opening repeats the steps of creation, and the key's step was not harmless to repeat.

## Fix

A key is made only with a new identity, or if there is no secret, which is written last.

## Cost

None.

## Tests

`EmbeddedTest.aFolderThatHasLostItsEmptyFileKeepsItsSigningKey`.
