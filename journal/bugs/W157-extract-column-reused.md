# W157: a column of an extract passed to another attribute

**Cause.** SQL names were dealt out from the newest schema alone, so renaming an attribute freed its column. Take `claim/paid-total`, a double, which is
renamed and replaced by `claim/paid_total`, a bigdec. Both had the column `paid_total` in one folder. DuckDB read it as a double, and
12345678901234567.89 came back as 12345678901234568, with no error. The tables of attributes with many values had the same fault. It was never released.

**Fix.** Names are dealt out over the schema's whole history, oldest first, and whatever took a name keeps it. They still depend on the database alone, so
a folder that starts again from `--since NUMBER` gets the same ones. Keeping them in the manifest would not have covered that.

**Cost.** Two passes over the attributes' definitions for each extract, not timed. A column may have an id at its end though its rival has gone.

Test: `IncrementalTest.aColumnNeverPassesToAnotherAttribute`.
