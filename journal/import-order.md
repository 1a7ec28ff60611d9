# Knowing what an import has saved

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

## Still open

- An insertion of over 65,536 transactions or 16 MiB is found only by the digest.
- A backup does not carry the digests, so a renamed file is not recognised after a restore.
- A copy that was also edited or cut short is another file.
