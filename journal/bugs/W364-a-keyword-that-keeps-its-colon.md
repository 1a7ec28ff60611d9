# W364: a keyword that was saved with its colon was another value, which JSON could not name

## Found by

A model that sent one case down every interface.

## How it showed

Java's `new Keyword(":tag/fraud")` and EDN's `#keyword ":tag/fraud"` were saved. JSON showed `":tag/fraud"`, but a query for that found nothing, and its retraction was acknowledged and changed nothing.

## Cause

A keyword's text has no colon, and only `Keyword.of` drops one. The record's constructor checks nothing, since it also makes stored values. JSON's text goes through `of`, and so named the other keyword.

## Fix

An assertion of a keyword or a symbol whose text starts with a colon is `invalid`, in a tuple too. One that was saved earlier can still be read and retracted from Java or EDN. From JSON its text still means the other keyword.

Other names that only Java can make, such as `a b`, are still saved. In JSON their text is `invalid`, and so misleads nobody.

## Cost

None.

## Tests

`BadInputTest.aNameThatKeepsItsColonIsNotSavedButCanBeRetracted`, and `keyword_with_colon_cannot_be_retracted.py`.
