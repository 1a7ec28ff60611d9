# W156: the console's CSV put an apostrophe before a day that a query made

**Cause.** `(date ?at zone)` gives a text, and the console guards any text that looks like a date against spreadsheets. The server's CSV knew which
columns that function makes, and the console's did not.

**Fix.** The console finds those columns in the query, as it does columns of entities. Test: `browser.test.js`.

That first fix missed a day that is made inside a rule. So did the server's CSV, if the rule had several bodies. Both now follow rules: a parameter holds
days if every body makes one for it. Tests: `logic.test.js`, `CsvTest`.

**Cost.** The check is written twice, in `DayColumns` and `shape.js`, since a reply does not say what its columns hold.
