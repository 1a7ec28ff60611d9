# W88. The console denied a unique double, and could not open a record that had one

**Found by** a model that tested the clients, in Chromium.

**How it showed.** Find said "Nothing has ever had the value 51.5". A record with such a value, or with a unique tuple that held one, showed only an error.

**Cause.** The console keeps each number that is no safe integer as text, and sent that text back. The server takes no string for a double.

**Fix.** What is typed, or read in order to be sent, keeps its numbers as numbers, digit for digit.

**Tried and failed.** A query that joined on the record's own fact needed no value, but would have mixed the values of a many-valued attribute that one transaction gave.

**Cost.** One more small query for each unique attribute of the record on screen. Not measured.

**Tests.** "a unique double finds its record, and a tuple that holds one is followed" in `browser.test.js`. The check is `console_unique_double`.
