# W214: search missed Turkish and Thai forms

Found by a model that tested queries.

## How it showed

`IŞIK` did not find "ışık". `รถยนต` did not find "รถยนต์", and the two ways to type the vowel am did not find each other.

## Cause

Case folding keeps ı apart from i. A Thai letter makes one word with its marks, and the composed am counted as a mark.

## Fix

`TextSearch` drops both distinctions after the tokenizer, and takes the last Thai letter of a term as a prefix. The stored index is unchanged: each word is looked up under every start that it may have there (`Word.indexed`).

## What was tried or rejected

A second version of the tokenizer would have every full-text index built again.

## Test

`SearchedScriptsTest`, with the index and without.

## Cost

A word costs one more read of the index for each i in it, up to three. Such searches find more, in the past too.
