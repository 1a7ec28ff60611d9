# S16: a retired storage node's certificate still read everything

## Found by

A model that tested admitted faults.

## How it showed

After `member replace storage-3`, an application connected with that node's certificate and read new facts.

## Cause

The command only marked the node as retired.

## Fix

Once the node has handed everything over, the command revokes its certificate and gives the cluster the revocation. Only then is the node retired, so a run that fails there can be repeated.

## Cost

The command needs the node's file in `credentials/`.

## Tests

`CommandsTest.replacesALostStorageNode`. The check `retired_certificate`.
