# C341: a node that started beside an old image started afresh without end

**Found by** a model that tested storage on real processes, with the fault of [W297](W297-command-takes-an-images-word.md).

**How it showed.** A transactor or indexer that was restarted started afresh every 2 to 4 s, for as long as the image answered. `backup` failed with "The log has been recovered".

**Cause.** The node believed the founder's first answer, and then heard of the present group. Nobody vouched for that belief, so it started afresh, knowing only the founding group again.
