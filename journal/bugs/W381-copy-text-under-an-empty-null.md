# W381: COPY's text was misread under the manual's mapping

## Found by

A model that tested the fixes of loading, and had not written them.

## How it showed

Under `"null": ""`, a NULL was saved as the text `\N`, and escapes stayed.

## Cause

That setting turned off all doubts about quoting.

## Fix

A bare `\N` beside tabs or bars stays a fault, unless the file shows that it has CSV's quoting. With no such cell the setting still says that `C:\new` is meant as it stands.

## Cost

A true text `\N` beside tabs needs quotes.

## Tests

`CsvTest`.
