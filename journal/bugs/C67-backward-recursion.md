# C67: recursive rules that were asked backwards were `too-large`

## Found by

A model that tested queries, pulls and values. It was a row of C49.

## How it showed

Two rules that use each other, asked for what lies below each of 600 entities in a tree, needed over 64 MiB.

## Cause

A rule's answers were guessed from its data patterns alone. In a body whose known parameter goes only to the recursion, no pattern selects, so the
guess was the whole attribute. The plan therefore scanned the link first, and made a goal for each pair of entities.

## Fix

Such a body is guessed to give less than the scan, so the recursion runs first. The first guess, four rows, caused C105.

## Cost

Plans of such rules change. Not measured.

## Tests

`BackwardRecursionTest`.
