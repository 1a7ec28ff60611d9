# W145: the recipe for effective dates passed over a misspelled day

**Cause.** There was no type for a calendar day, so the recipe kept days as text. `"2024-3-16"` was accepted, and sorts after
`"2024-12-31"`. The query for the year's end then left that entry out, with no error.

**Fix.** The value type [`date`](../date-type.md) refuses every spelling but ISO's, in writes and in a query's arguments. The recipe uses it, and has
steps that upgrade the data of both earlier recipes. `EffectiveDatesTest` runs them on a database that holds `"2024-3-16"`.

**Cost.** An attribute's type never changes, so the recipe has two new names. A read as of a time before the upgrade still needs the old query,
and still passes over a misspelled day, since past answers never change.
