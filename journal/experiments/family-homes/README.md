# A home relay for each busy family

`homes.patch` applies to `8821361`. A relay that lacks a family which lies in more than two runs orders it from that family's home,
as it does lists. It [saved processor time and lost at the tail](../../full-size.md#homes-for-families).
