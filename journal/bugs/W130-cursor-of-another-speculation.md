# W130. One speculation took another's cursor

**Found by** a model that tested the Java client.

**How it showed.** The saved values were 1, 2 and 3. One speculation added 0, and another 9. The cursor after the first one's page [0, 1] gave [3, 9] on the second, with no error.

**Cause.** A cursor said only that its basis was not saved.

**Fix.** It carries a checksum of the unsaved facts, without their instant and author. So the same speculation can be made again and still takes it. HTTP takes no cursor with a speculation.

**Cost.** Each page of a speculation reads its unsaved facts once or twice more.

**Tests.** `LineageTest.aSpeculationsCursorServesOnlyValuesWithTheSameFacts`.
