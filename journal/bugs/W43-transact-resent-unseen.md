# `varve transact` said `unavailable` of a write that it had saved

## Found by

A model that tested the clients.

## How it showed

The connection broke between the commit and the reply, while no transactor was writing.

## Cause

The JDK's client sends a buffered POST again by itself, so the command saw only the second answer.

## Fix

Bodies go with a fixed length, which turns that off. The command sends again itself, at once on the same peer and then on the others, and knows that
the outcome is open.

## Cost

None.

## Tests

`ClientTest.aWriteWhoseReplyIsLostIsNotSentAgainUnseen`; the check `transact_resent_unseen`.
