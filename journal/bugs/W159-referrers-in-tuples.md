# W159: "What refers to it" missed refs in tuples

**Cause.** The console asked only the attributes of type `ref`. A reinsurer that a claim named in a tuple of party and share seemed to have no claims.

**Fix.** The page also reads the `ref` slots of tuples, other than composites, as `db/retractEntity` does. Test: `browser.test.js`.

**Cost.** No index has those refs, so each page reads every such tuple. That has not been measured on a large database.
