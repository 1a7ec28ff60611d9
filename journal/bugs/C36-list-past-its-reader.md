# C36: a list could grow past what any read takes
Status: open

## Found by

A model that tested long lists.

## How it showed

After 42 strings of a million characters on one attribute, a pull with `:limit 1`, a stream with `limit` 1, and every write to the list were `too-large`.

## Cause

`facts(e, a)` builds the whole list, and was the only way to it.

## Fix

Pages and streams of one entity's attribute go through `LongList`, which sorts 16 MiB at a time.
Left: the writer still reads the whole list to change one value (`Changes.reduceField`), so such a list cannot be shortened. Queries, and scans of a whole
entity or of many, also still build it.

## Cost

A page of a giant list walks its whole history, retractions included, once for each 16 MiB up to the page. Not measured.

## Tests

`LargeValuesTest.aListThatNoReadCanHoldIsPagedAndStreamed`. The check list_past_its_reader shows what is left.
