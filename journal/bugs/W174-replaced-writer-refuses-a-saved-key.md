# A replaced writer said `overloaded` for a key that its successor had saved

## Found by

A model that reviewed the writer's code, and another that reproduced it.

## How it showed

A writer was cut off from storage, and its queue filled. A key was saved through the successor, and its resend to the old writer got `overloaded`.

## Cause

`WriterTerm.pass` answered from memory, with no word from the log.

## Fix

That refusal waits until the log has confirmed the epoch, as every other does. A writer that gets no confirmation says `unknown-outcome`.

## Not chosen

Answering while the lease surely holds would trust a clock, and a forced takeover ignores the lease.

## Cost

`overloaded` takes one round trip to the log group, which many refusals share.

## Tests

`OneOfferTest.aReplacedWriterDoesNotCallItsSuccessorsKeyUnsaved`.
