# C82: a change to the schema was sent with every read

## Found by

A model that tested long lists and crowds of readers.

## How it showed

A peer with 300 readers woke from a pause in which 300,000 idents were saved, and its relay ran out of memory, once in six tries. With no pause, reads timed out and the peer left its relay.

## Cause

Only three of a peer's reads at a time ask for the news. The others still named the peer's schema, so each was sent all that had changed since, and dropped it.

## Fix

A read that does not ask for the news says that it has every schema. Earlier relays understand that too.

## Cost

None.

## Tests

`RelayOverloadTest.fewOfAPeersCallsAskForTheNewsAtOnce`. The run on real processes was not repeated.
