# L50: damage to the refs was found only at a restart

A lead of a model that read the fixes of storage. Another noticed that the manual asked for a restart to mend a log file.

**How it showed.** In the simulation, one byte of a stored ref went bad on each member in turn, ten seconds apart. After a power cut no member voted, and the ref had no copy.

**Cause.** The scrub read only transactions. The state and the refs are served from memory, and are written again only with each 32 MiB of log.

**Fix.** `StateScrubber` reads the newest file back from the device, which alone has them all. At any damage the member begins a new file from memory. The damaged one goes once its transactions are sealed.

**Cost.** Up to a further 1.3 MB/s of reads on each member.

**Test.** `ScrubTest`.
