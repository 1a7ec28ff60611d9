# L26. Losing one zone's disks destroyed part of the log

**Found by** a model that emptied four of 12 keepers under load. `varve verify` then found no copy of transactions 1 to 966,264.

**Cause.** Placement knew nothing of zones, and two copies in one zone confirmed a segment and let the tail be trimmed.

**Fix.** Nodes have zones. Each zone gets a copy, puts and trims need two zones, and no zone may hold a majority of the log group. [The design](../zones.md) has the options.

**Cost.** `varve init` needs zones or `--one-zone` when storage is on several hosts. An existing cluster is protected only once it has been given zones, which moves about 30% of its copies.

**Tests.** `ZoneTest`, `ZonesTest`, `ZoneLossTest` and `ZoneNemesisTest`. With placement and counting blind to zones again, 10 of `ZoneTest`'s 11 fail.
