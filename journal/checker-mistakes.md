# Two mistakes in the checker of the record

A model that checked a record of 0.5.0 found both. Each reported a sound run as broken.

**A save after a conflict.** `_may_follow` assumed that a client had heard every conflict of a retry. One that had given up after 5 s could send a later Java call, which the manual lets commit.
That clause is gone. Two stricter ones replace it: the later call must have begun after the refused one, where its leaving was enough before, and the log's author must be that call's peer.

**A read's time.** It counted from before the client's own handshake, and starved clients waited up to 6.8 s for a core. Counting from the request's leaving would have excused a peer that is slow to shake hands.
So the time still counts from the start, less the time for which the client's own event loop stood still while it connected.
An independent reader found that the first version excused one stall twice, as part of both the handshake and the reply.

Three new planted errors hold these in place. On a record of 115,012 calls under faults of disks, the checker caught all 85 planted errors, and reported nothing else.
