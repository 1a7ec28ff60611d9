# W134: `import` dropped what followed a `;`, after JSON with a stray comma

## Found by

A model that tested the fix of L15.

## How it showed

`[["db/add","a","c/v",-1],];[["db/add","a","c/v",-2],]` in a `.txt` file, or on standard input, saved one transaction and exited with 0. `transact` refused the same text.

## Cause

A transaction that the strict JSON parser refused counted as proof of EDN, where `;` starts a comment.

## Fix

`import` goes by the tokens, with the test that `transact` uses. A text that starts with a comment is still taken for EDN.

## Cost

As in L15: EDN whose transaction before its first comment has only strings and numbers needs a name that ends with `.edn`.

## Tests

A row of `TransactionFileTest.namesWhatIsWrong`.
