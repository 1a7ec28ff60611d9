# C121: after many idents, documents of a few KB ended both transactors

## Found by

A model that tested the core.

## How it showed

With 400,000 idents and then two attributes, both transactors ran out of memory after 17,680 documents of 5,000 characters.

## Cause

A family that left out a long value took its own copy of the set of kept attributes. That has a bit for each id up to the highest, here 50 KB, and nothing counted it.

## Fix

The set stays shared. A family lists the few attributes that it has left out, and counts that list. The saved file is unchanged.

## Cost

None that is known. Not measured.

## Tests

`FamilyTest`. The check `documents_after_many_idents`.
