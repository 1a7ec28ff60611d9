# W103. The console's Find opened a former duplicate of a unique value

**Found by** a model that tested the clients, in Chromium.

**How it showed.** Two claims had been C-1 before the number was unique, and the later one had been renumbered. Find "C-1" opened that one.

**Cause.** The console took the tenure that began last, as if tenures could not overlap.

**Fix.** `tenureBy` takes the one that ends last. While two records both had the value, the one on screen goes first. Find, a typed moment, the differences' CSV and the warning that a value was another record's all use it.

**Cost.** None.

**Tests.** "a value's holder is the one that has it, whoever else had it before it was unique" in `logic.test.js`. The check is `console_finds_former_duplicate`.
