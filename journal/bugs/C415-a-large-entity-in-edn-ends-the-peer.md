# C415: one large pull in EDN ended the peer

## Found by

A model that sent one case down every interface, at the stated limits.

## How it showed

An entity with nine texts of 2.5 million control characters was `too-large` in JSON. In EDN it ran the peer out of heap.

## Cause

`Edn.print` handed its text on only between the items of a list. So it built a whole map, with six characters for each escape, before the reply's buffer saw a byte.

## Fix

It hands on what it has after any value, and within a text.

## Cost

One comparison for each character. It was not timed.

## Tests

`EdnTest.noCollectionOrTextIsHeldWhole`, and `edn_reply_ends_peer.py`.
