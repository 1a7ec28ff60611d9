# C398: `varve relay --help` took a relay's whole heap

## Found by

A model that reproduced what the journal admits.

## How it showed

It took 2,523 MiB, and a storage node's help 321.

## Cause

`bin/varve` chose the JVM's options by the first word alone.

## Fix

With `--help` or `--version`, any command has the options of a short one.

## Cost

None.

## Tests

`relay_help_takes_the_heap.py`.
