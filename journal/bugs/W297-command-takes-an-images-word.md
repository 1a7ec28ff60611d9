# W297: a command took the word of a founder that ran from an old image

**Found by** a model that tested storage on real processes, before the last fix of [L59](L59-former-keeper-list.md). 0.5.0 has it too.

**How it showed.** One storage node had grown to three. The founder ran from an image of before that, cut off only from the other two.
`verify` called a sound database corrupt, `can-lose` said that no keeper had a segment, and `member list` showed the founder as the whole group.

**Cause.** A new process knows only the founding group, and took its first answer. Only votes and glances asked whether the group had grown.
