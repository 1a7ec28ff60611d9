# Python gave a read up after two timeouts

## Found by

A model that tested the clients.

## How it showed

With `retry_for=120`, a pull of one entity failed while storage was frozen for 20 s.

## Cause

The client took a second `timeout` to mean that the read was too long. A peer says the same when storage is silent. The manual has no such exception.

## Fix

That rule is deleted.

## Cost

A read that really is too long is tried for all of `retry_for`, and on every peer. With the defaults that is about seven tries, where it was two.

## Tests

`test_a_read_that_times_out_is_tried_until_retry_for_is_over`, which failed before the fix.
