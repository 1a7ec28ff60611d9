# S74: a withheld fact was shown past five minutes

Found by a model that tested the core.

**How it showed.** A peer that had missed a withholding went on showing the fact once a member returned on an empty disk.

The answer of [W218](W218-current-on-an-empty-members-word.md) also renewed the policy's lease. The cause, fix, test and cost are the same.
