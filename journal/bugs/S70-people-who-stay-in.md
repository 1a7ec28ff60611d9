# S70: a slip or one wrong clock let somebody in

**Found by** a model that reproduced what the manual admitted.

| What happened | Cause | Fix |
| --- | --- | --- |
| `token revoke` reported a mistyped person just as it did the right one | Varve has no list of people | It looks for the name in the log of reads and among authors, and warns if it finds none. It still revokes, since someone who has never called may hold a token |
| A token from before a readmission worked again, if its provider's clock was fast | The readmission was dated by the operator's clock, and rounded down | It is dated by the provider's `Date` header if that is later, and rounded up. A readmitted person's token is refused while it is dated in the future |
| A peer that was an hour slow let an expired token read and write | It judged expiry by its own clock alone | `LogClock` gives the later of that and the log's time, carried forward by the monotonic clock |

Refusing a future `iat` alone would only have put the stolen token off until that moment.

**Limit.** If a provider dates its tokens by a faster clock than its replies, a token from that lead before a readmission works once its date has come. Nothing tells it from a new one.

**Cost.** `token readmit` takes a second more, and needs the provider. Each node asks the log members for their position every ten seconds. If the log's instants ever run ahead, tokens expire early by as much.

**Tests.** `RevocationsTest`, `SignInTest.aFastProviderRevivesNoTokenFromBeforeAReadmission` and `LogClockTest`.
