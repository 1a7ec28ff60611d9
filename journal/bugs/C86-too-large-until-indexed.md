# C86: a read was `too-large` until its entity had been indexed

## Found by

A model that tested guards saw it in an export, and a model that read the read path found a cause.

## How it showed

An export of a claim of 33 MB was refused twice with `this read needs over 80 MiB`, and then passed. In a test, a page of three rows and a diff were refused in the same way while their entity was unindexed.

## Cause

A giant entity's unindexed datoms are decoded together to be sorted, and all of them counted towards the read's own limit. Indexed ones are streamed.

## Fix

That buffer is counted with what reads fetch, as in C2, so at worst the read is `overloaded`. The export itself was not repeated.

## Cost

None.

## Tests

`UnindexedGiantTest`.
