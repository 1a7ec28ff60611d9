# C9: a look-up by a malformed URI looped

## Found by

A model that tested the read path.

## How it showed

A pull by a URI that ends in half a surrogate pair called the relay thousands of times a second.

## Cause

The URI was encoded with a question mark, so the reply was for another key, and the peer asked again while any was missing.

## Fix

URIs, keywords and symbols are refused as strings were, which also stops such a value from being saved as another. A round that brings none of the missing keys
fails.

## Cost

Not measured.

## Tests

`HalfPairTest`, and the check odd_lookup_value.
