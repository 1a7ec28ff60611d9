# W230: ignoring case added letters to a property

Found by a model that tried earlier fixes.

## How it showed

`(?iu)\p{InBasicLatin}` matched İ, ı, ſ and the Kelvin sign. Java does not.

## Cause

It came with [W197](W197-text-by-java-version.md). A property is spelled out as ranges, and the JDK ignores case in a range but not in a property.

## Fix

The flag is off inside such a class. Its other letters and ranges still ignore case, since each letter that has a case is decided when the pattern is compiled.

## Test

`RegexTest.ignoringCaseAddsNoLetterToAProperty`, which failed before.

## Cost

Compiling a class that has a property under `(?iu)` tries about 3,000 letters.
