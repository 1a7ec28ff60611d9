# W112: an argument that was not UTF-8 was saved with replacement characters

## Found by

A model that tested the clients gave the lead, and a model that read `Main` showed it.

## How it showed

A command took `--user` in Latin-1. By reading, so it did a reason, a key or a value to look for, and two keys that differed only in such a letter were one.

## Cause

Java decodes arguments before the program sees them, and puts U+FFFD for what it cannot.

## Fix

If an argument has that character, the command reads its own command line's bytes, and exits with 2 unless they are UTF-8. The character itself is still allowed.

## Cost

None on Linux. Where there is no `/proc`, the character is refused.

## Tests

`ArgumentsTest`.
