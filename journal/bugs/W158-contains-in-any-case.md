# W158: the console's "contains, in any case" missed records

**Cause.** It compared both texts in small letters. A Σ becomes ς at the end of a text and σ inside one, so `ΚΩΣ` did not find `ΚΩΣΤΑΣ`.
Nor did `STRASSE` find `Straße`, or `izmir` find `İzmir`.

**Fix.** The peer turns both texts into small letters and then into capitals, and takes İ for i. Test: `browser.test.js`.

**Cost.** Two more function calls for each value that is read. The dotted and dotless i now match each other.
