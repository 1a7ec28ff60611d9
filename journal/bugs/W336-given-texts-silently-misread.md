# W336: given texts stayed texts

## Found by

A model that tested Datalog.

## How it showed

"open" missed the keyword of an attribute that `:db/ident` found, and "90.00" was over "500.00".

## Cause

An attribute counted as given only if it was the input itself. Inputs that met only texts were ordered as texts.

## Fix

An attribute is given if `:db/ident`, `entid` or `=` finds it from an input in the same body. An order of given texts is refused if it would differ as numbers.

## Cost

Codes such as "9" and "10" need `str` to be ordered as texts.

## Tests

Cases in `TypeRulesTest`.
