# L34: a backup that stalled as it started wrote over its successor's log

**Found by** a model that tested the operator's tools. It held up the first put of one `backup --follow`, and started a second. Once the put had arrived, nothing could be restored, while the second reported a lag of 0.3 s.

**Cause.** A writer took a successful put of the next manifest as proof that it had the place. Its successor had used that generation and deleted it since. Each named its pieces after its generation, so both used the same names, and pieces were put without a condition.

**Fix.** Each of the three steps is closed.

- A writer confirms its takeover by a listing, as it does each manifest.
- Its jobs begin at a random number of 62 bits. Generations also repeat after a manifest is lost, and in a folder after an interrupted backup, so confirming alone was not enough.
- A piece is put only if absent. Only one that has been read and found damaged is replaced, by the same segment. To delete it first would be worse, since a late delete would remove the successor's repair.

**Cost.** One more listing as a backup starts. The format is unchanged.

**Test.** `LateCallTest` holds each call to the store past a takeover, before and after it takes effect, with stretches of several parts. Without the fix it names the piece that changed.
