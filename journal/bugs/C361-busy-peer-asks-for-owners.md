# C361: a busy peer under a policy called its relay for nearly every claim

**Fixed.** A peer that follows the feed needs no call for a claim that it holds. But under a rule with a condition or an excepted component, it asked again after every transaction whether each family was enclosed, since its own database dropped the relay's answer.
A claim then cost 1.9 to 2.9 times as much as with no policy. It now keeps that answer, and watches later frames itself. See [the figures](../one-walker.md#a-peer-that-follows-the-feed), and `FamilyTreeTest`.
