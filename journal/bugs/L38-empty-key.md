# With an empty key, three equal payments were acknowledged and one was saved

## Found by

A model that tested the clients.

## How it showed

`--key "$ID"` with an unset variable, or `key=""` in Python.

## Cause

The empty text was a key like any other.

## Fix

A blank key is `invalid` wherever a request is encoded, and so is a blank `--key`.

## Cost

The one transaction that a database may have under such a key can no longer be sent again.

## Tests

`BadInputTest.anEmptyKeyIsRefused`.
