# Knowing what an import has saved

Superseded by [imports that guess nothing](explicit-imports.md).

## The problem

A digest in a local folder, found by the file's name, said how far an import had got. Without it, a keyed transaction that
had been put into the saved part was committed after its successors. Under another name, a file without keys was saved twice.

## The options

They were compared by reasoning.

| Option | Why, or why not |
| --- | --- |
| Make keys from content, not from the name | Two files that start alike, as with one schema or one equal payment, would silently lose transactions |
| Save a marker transaction | It takes a number, and an instant among those that the file dictates |
| Write down what is about to be sent, before each call | Peers may not write refs, and a restored database would lack it |
| Look up every key before saving any | It parses each file twice, and cannot be done for a stream |
| **Keep the digest in a ref, and look ahead from the first new transaction** | Built |

The ref makes the digest as durable as the log. The look-ahead needs no state, so it also covers Java's imports, the seconds
after the last digest, and a restored database.

A renamed file is refused, not passed over, because an equal file may be meant: the same payments, a month later.

## After a restore

The digests are a ref, which no backup held, so a renamed file was saved twice. Copying the ref would change the backup's format, help no backup that exists, and be
a little ahead of the backup's log or behind it. But the log has what is needed: each transaction keeps its request's digest, under the key `NAME/n`. So a restore reads the
head of each import from there, in the pass that finds the last entity id. That is one more reading of the whole log.

A copy that was edited or cut short further on was saved twice too. Its first 256 transactions are now enough to refuse it.

## More imports than the list holds

The list kept 10,000 imports and dropped the oldest without a word. That looked remote until restores filled it from the log, where a key such as `claim-7/1` that an admin chose
cannot be told from an import's. One file with 10,001 such keys pushed every real import out, and a key under a real import's name spoiled its head.

| Option | Why, or why not |
| --- | --- |
| Guess which keys are real, such as those that start at 1 | `claim-7/1` is just what a file of one transaction leaves |
| Keep every name | A store with such a key on each claim has millions, and the ref is rewritten every 2 s of an import |
| A Bloom filter of dropped heads | A file has 512 heads to try, so the filter needs about 30 bits for each entry, and gives refusals that nobody can explain |
| **Keep dropped heads in a second ref, and ask for `--key` once that is full** | Built. It is 16 bytes for each import, and is written only when one is dropped |

A restore also keeps a name's head as it was before the key `NAME/1`, and before the first gap in its numbers, since the file may have begun or ended there.

## Still open

- An insertion of over 65,536 transactions or 16 MiB is found only by the digest.
- A copy that was also edited or cut short within its first 256 transactions is another file.
