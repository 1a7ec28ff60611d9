# C130: a long decimal was counted as 40 bytes

**Found by** a model that read `Views`.

**How it showed.** By reading only. A decimal of 1,000 digits takes about 500 bytes, so a pull or a history of a million of those could hold 500 MB within its 80 MiB.

**Cause.** The read path's sizer had one size for all decimals.

**Fix.** One of over 18 digits is sized by its digits.

**Cost.** None.

**Tests.** `LargeValuesTest.aLongDecimalIsSizedByItsDigits`.
