# C36: a list could grow past what any read takes

## Found by

A model that tested long lists.

## How it showed

After 42 strings of a million characters on one attribute, a pull with `:limit 1`, a stream with `limit` 1, and every write to the list were `too-large`.

## Cause

`facts(e, a)` builds the whole list, and was the only way to it.

## Fix

Pages and streams of one entity's attribute go through `LongList`, which sorts 16 MiB at a time.
Where the writer cannot read a list whole, it walks the list's history once, and keeps only the values that the transaction names. So values can be retracted and added.
A query, or a read or guard of the whole entity, is still `too-large` until the list has been shortened, as the limit on a read's memory says.

## Cost

A page of a giant list walks its whole history, retractions included, once for each 16 MiB up to the page. A write to it reads up to the limit, and then walks the history, in the serial stage too if its rehearsal does not stand. Not measured.

## Tests

`LargeValuesTest.aListThatNoReadCanHoldIsPagedAndStreamed`. `GiantListTest`. The check `list_past_its_reader`.
