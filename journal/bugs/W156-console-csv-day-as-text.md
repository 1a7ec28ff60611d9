# W156: the console's CSV put an apostrophe before a day that a query made

**Cause.** `(date ?at zone)` gives a text, and the console guards any text that looks like a date against spreadsheets. The server's CSV knew which
columns that function makes, and the console's did not.

**Fix.** The console finds those columns in the query, as it does columns of entities. Test: `browser.test.js`.

**Cost.** None. A day that is made inside a rule still gets the apostrophe, since the console does not read rules.
