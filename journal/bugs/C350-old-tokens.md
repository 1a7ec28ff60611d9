# C350: old tokens cost time

**What happened.** With 20,000 expired tokens, `token add` took 10 to 15 s, against 2. With as many revoked ones, seven idle nodes used 1.2 cores more.

**Causes.** `AccessFiles.vouchedFor` looked each token up in a list. And nodes read their files of tokens four times a second, and compiled a regular expression for every line.

**Fix.** The list is a set. A file is parsed only when its text has changed. Its text is compared, and not its time, since a copy can keep a file's time and this file revokes tokens.
