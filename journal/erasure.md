# Erasure

## The problem

Two trials by adopters in a row ranked this first: an insurer must erase a claimant on request, unless a legal hold forbids it.
The manual told them to keep personal data in a second store with a full history of its own, which costs a second fetch for every claim.

Removing history would change past answers and break proofs. Keys in the core would need a store that forgets, and Varve's are built never to.
So `varve-seal` is a library on the public interface: Varve holds ciphertext, and PostgreSQL the keys.

## Decisions

Options without figures were weighed and not built.

| Question | Chosen | Against |
| --- | --- | --- |
| The cipher | Tink's AES-SIV. A retry from any process sends the same bytes, and swaps and retractions work. It shows that two values of one subject and attribute are equal | AES-GCM, whose nonce the application would have to keep beside each write's key |
| Binding to the attribute | Its id, which a renaming and a restore keep | Its name: renaming would lose the values |
| Binding to the subject | The reader names the subject | Trusting the value's header: a value copied to another party would open there |
| Reading | An opener beside the result. It walks the result only when a key is missing, to fetch all in one round trip | A copy of the result with values replaced, which walks every fact of every read and must guess which bytes are sealed |
| Finding | Every value gets a keyed hash. That gives subjects, their keys give the ciphertexts, and Varve says who holds those at the basis | Hashing only chosen attributes: a forgotten choice would be a silent miss |
| A hold within the grace | Refused until the erasure is cancelled | Letting it win: both callers would have been told yes |
| Keeping two stores in step | The state is a fold over steps. Each decision first takes the union of both stores' steps | A flag for "recorded", which is wrong after either store is restored |
| Trusting facts | Each step is signed with the store's secret | Any writer to Varve could otherwise destroy a held key |
| The commands | In `varve`, so the library carries no driver | A second program |

## Getting a key out of PostgreSQL

Setting the column to null is not enough. The test searches every file of the server for the wrapped key's bytes.

- The old row stays in the table, and a plain vacuum does not blank it. So a sweep runs `VACUUM FULL`, on tables split 32 ways to keep its lock short.
- That keeps rows which an older transaction can see, and still succeeds. The sweep compares the row's `xmin` with the new `relfrozenxid`, and fails if the key stayed. A test holds a transaction open to show both.
- The write-ahead log has every version, and a recycled file keeps its contents. The sweep switches the log and takes a checkpoint, and refuses a server with `wal_recycle` on. That shuts out hosted servers which do not offer the setting.
- `ANALYZE` copies samples of a column into `pg_statistic`, so keys and hashes have none taken.

## What opening costs

The aim is a tenth more for a claim whose keys are cached. [The program](experiments/erasure/README.md) reads 300 pairs of twin claims of about 300 facts, in clear and sealed, in turn.
It ran on four cores of a crowded machine, beside its cluster. Times are medians.

| Read | Values opened | In clear, µs | Sealed, µs | More |
| --- | --- | --- | --- | --- |
| 300 a second while writes commit, three runs | 3 names, 3 addresses | 244, 240, 285 | 247, 247, 304 | 2%, 3%, 7% |
| The same | Those and 9 notes | 234, 242, 284 | 255, 260, 305 | 9%, 7%, 7% |
| A tight loop with no writes, two runs | 3 names, 3 addresses | 26.4, 13.7 | 29.4, 16.1 | **12%, 17%** |
| The same | Those and 9 notes | 28.0, 14.9 | 35.6, 20.7 | **27%, 39%** |

The first two rows are the main job's kind of read, and meet the aim. A loop over cached claims **misses it**, at 0.4 to 0.5 µs for each value.
A profile puts most of that in the look-ups of two hash tables, which suggests misses of the processor's cache.

| Variant, in the tight loop with six values, one run each | More |
| --- | --- |
| Decrypt at each read | 60% |
| **Keep up to eight short results with each key** | 12% |
| And no expiry in Caffeine, which saves a reading of the clock | 12% |
| And the opener remembers its last subject | 13% |
| One flat array of results in place of both tables | 18% |

I had guessed that the clock and the look-up of the subject were the cost. Neither change helped. Reading ciphertext without opening it costs within 3% of clear text.

With no key cached, a claim took 1.2 to 1.7 ms, which includes compiling that code. Sealing a value took 1.2 ms, nearly all of it a durable commit.

## Size

The first version had 1,486 lines. Keeping a subject's steps as signed texts in its row, and sealing keys just as values are, removed a table, a format and a quarter of the code.

## Not done

- The master key cannot be changed, and values are text only.
- A sweep holds every step in memory. Neither that nor the rewrite's lock was timed on a large store.
- Tests end PostgreSQL with its immediate shutdown, and kill every node of Varve. They cut no power, and run no standby.
- Between a restore of the key store and its sweep, erased keys are readable. Checking Varve at each fetch would close that, for a second round trip.
