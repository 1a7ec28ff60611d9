# W113. The console showed a number in a query's answer as a record

**Found by** a model that read the console's code.

**How it showed.** In `[:find ?n :where (not-join [?l] [?n :claim/adjuster ?l]) [?l :lot/size ?n]]` the size was shown as the record whose id it equalled. The CSV named columns in the same way.

**Cause.** A regular expression looked for patterns anywhere in the query's text: in comments, strings, negations and other scopes too.

**Fix.** The console goes through the parsed clauses. Only a pattern that binds the column counts, and the branches of an `or` must agree. The parser also ends an atom at a comment or a string.

**Cost.** A column that only a negation uses as an entity is shown as an id.

**Tests.** "only the patterns that bind a column say what it is" in `logic.test.js`, and "a number is not shown as the record whose id it equals" in `browser.test.js`.
