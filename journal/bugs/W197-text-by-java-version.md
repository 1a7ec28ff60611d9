# W197: peers on Java 21 and 25 gave different answers

Found by two models, which tested the read path and the clients.

## How it showed

For a name with U+2EBF0 or `ƛ`, `\p{L}`, `\p{IsHan}` and `upper-case` differed as of one t.

## Cause

They asked the JDK's tables, which are of Unicode 15.0 in Java 21 and 16.0 in Java 25.

## Fix

Case, and the letters of a keyword, come from the pinned ICU. `PinnedClasses` spells each property of a regular expression out as ranges, and so `\w`, `\d` and `\b` under `(?U)`. Under `(?iu)` it adds the pairs of letters that Java 21 lacks.

`\X` and plain `\b` ask the JDK directly. They fail on a text with a character about which JDKs disagree. So does a back reference or a `\Q` quotation under `(?iu)`, on one of those new pairs.

## What was tried or rejected

Refusing every text with a new character would let one rare name fail a whole report. A flat class would have the JDK try 700 ranges in turn, so the ranges are nested as a search tree.

## Test

`RegexTest.aNewLetterIsReadByThePinnedTables` uses a letter of Unicode 17, which no supported JDK knows. `everyClassIsTheJdksForOlderCharacters` holds 37 properties against the JDK's.

## Cost

A property becomes a class of up to 40,000 characters, so a pattern has at most about 25 of the largest. The library for applications has four more files of ICU's data, 120 kB in all.
