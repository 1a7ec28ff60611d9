# S23: with many tokens, trimming took a token's whole read log

## Found by

A model that read the read log.

## How it showed

With 16 equally busy clients in a small log, one lost all its lines at once, the newest too.

## Cause

A file's size took no account of the number of clients, so one file could be a client's whole share.

## Fix

A file is closed at an eighth of an equal share. One that grew while there were fewer clients still goes whole.

## Cost

More files where there are over 32 clients in a log of the default size. Not measured.

## Tests

`ReadLogTest.manyClientsEachKeepTheirNewestLines`.
