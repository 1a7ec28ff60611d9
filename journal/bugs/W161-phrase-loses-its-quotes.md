# W161: `varve query` turned a phrase into separate words

**Cause.** The command reads an argument that starts with a double quote as JSON. So `'"water damage"'`, which is how the manual writes a phrase, also found "damage by water".

**Fix.** If the query or its rules call `fulltext`, an argument that starts with a quote, has a space and has no backslash is refused, with the spelling of each meaning.
Keeping the quotes would be a guess too, since a script may encode every argument as JSON. No release could run such a query, so no program breaks.

**Cost.** The command does not parse the query, so its other arguments are refused in that form too. They can go without their quotes.

**Test.** `CommandsTest.quotesThatCouldMarkAPhraseOrAJsonStringAreRefused`.
