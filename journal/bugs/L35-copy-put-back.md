# L35: a late put set the copy of the newest manifest back

**Found by** a model that tested the operator's tools. It held up a backup's put of `latest-manifest` until a second backup had ended, and then deleted the newest manifest. `verify` printed "Sound" ten transactions early.

**Cause.** Every writer replaced the one file `latest-manifest`. No check before or after that put can help, since the put may arrive at any time.

**Fix.** Each copy is named by its generation, in `latest-manifests/`, and is put only if absent. A writer deletes only lower ones. Readers take the highest, and still read the old file, which the next backup deletes.

A damaged newest manifest used to stop a restore although its copy was sound. Either of the two now does for the other.

**Cost.** One more delete for each shipment, after its transactions are safe. Release 0.5.0 restores such a backup, but does not know of the new copy, and warns that its own is missing.

**Tests.** `LateCallTest` and `BackupTest.everyDamagedOrMissingFileIsNamed`.
