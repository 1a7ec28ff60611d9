# D3: `recover` loses transactions if the restarted member's disk was old

No fix exists. Admitted in the manual, and listed by a model that read it.

Members A and B commit a transaction while C lags. A is lost for good, and B comes back on an older disk. No disk has the transaction any more, so nothing can keep it. The same holds for a keeper's removal. This takes two of three disks, which is past the stated counts.

`recover` already refuses while a running node has seen more, and gives the database a new identity, so that no number has two meanings. `RecoveryTest`, in `quorum` and `audit`, shows both.
