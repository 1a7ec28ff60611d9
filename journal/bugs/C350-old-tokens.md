# C350: old tokens cost time

**What happened.** With 20,000 expired tokens, `token add` took 10 to 15 s, against 2. With as many revoked ones, seven idle nodes used 1.2 cores more.

**Causes.** `AccessFiles.vouchedFor` looked each token up in a list. And nodes read their files of tokens four times a second, and compiled a regular expression for every line.

**Fix.** The list is a set. A file is parsed only when its text has changed. Its text is compared, and not its time, since a copy can keep a file's time and this file revokes tokens.

**What was left.** With eight nodes on three cores, `token add` still took 5.7 s against 2.4. Profiles showed two more causes:

- The command parsed its files some twenty times, which was half of its samples, since each use had its own memory of the last text. One memory now serves the process.
- Every node checked each line against the seal twice a second, on its network thread, and storage nodes searched each with a regular expression every 2 s. A list that was found wholly sealed is now not checked again.

Idle nodes then used 0.48 cores in two runs, from 0.64 to 0.79 in three. `token add` took 5.7 and 5.0 s, against 2.6 and 2.9 with few tokens, so that gain is within the noise.

**Not mended.** For each change, every node fetches the whole list and its seal, about 5 MB, and holds new facts back until it has them. It asks again after 50 ms, so a slow node may fetch them several times.
That cost each node about a processor second, and on those three cores the slowest commit took 0.5 to 1.4 s. Expired lines would have to go, or nodes take only the revocations first. Both change how revoking is proved.
