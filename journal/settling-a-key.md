# One rule for a refused key

## The problem

[Refusals](refusals-for-good.md) had two mechanisms that did not know of each other. Java calls were dated by tickets, and HTTP requests numbered. Python and `varve transact` raised the number by themselves.

- A Java refusal counted as attempt 0, so a held attempt 1 outlived it ([W318](bugs/W318-saved-after-a-java-conflict.md)).
- A client that heard `refused-before` sent its request anew, even past a refusal that another caller had just been told was final ([W319](bugs/W319-call-commits-after-a-conflict.md)).

## The rule

A sender goes one above the highest refused attempt, and only if that refusal is older than its call. So whatever is on its way has at most the next number, and every verdict takes that number.

A client that hears `refused-before` inquires. The peer adds two bounds on the refusal's age, and the client compares them with its own clock.

| What it finds | What it does |
| --- | --- |
| The least age, at the reply, is longer than the call | Sends anew |
| The greatest age, at the inquiry's arrival, is shorter | Reports the conflict. No earlier call can pass that refusal either |
| Neither | Asks again, 20 times at most, and then says `unavailable` |

Each bound is taken at the end of the exchange where a delay can only make it more careful. Only lengths of time are compared, never two clocks' readings.
A writer knows no ages from before its term, or before its last 65,536 refusals, and gives only the lower bound then.
A key that Python has made up is known to nobody else until its call ends, so it is still sent anew to hear why. `varve transact` prints its keys first, so it has no such exception.

A resend shares a slow verdict only if it arrived before that refusal ([W376](bugs/W376-saved-after-a-shared-verdict.md)). An import dates a transaction by when it was given it ([W377](bugs/W377-import-pays-after-a-conflict.md), [W396](bugs/W396-file-beside-a-pipe-pays.md)).

## Options

Only the last was built. The others lost by reasoning.

| Option | |
| --- | --- |
| Raise the attempt for the first Java refusal only | A client may inquire after it, and its attempt then outlives the second |
| Inquire before each keyed write | Doubles the cost of every write, and the inquiry can be held up too |
| Let `refused-before` raise the attempt | A late copy would end the attempt that its sender makes next, for ever behind a proxy that repeats |
| Give HTTP clients tickets | The first request has none, so each keyed write needs a new field, which a peer of 0.7.0 refuses |
| Put the age in the writer's answer | Messages are positional, so peers of 0.7.0 could not read it |
| **A second call from the peer, `tx.refusalAge`** | Costs a round trip, only in an inquiry about a refused key |

## What it costs

- A Python call with its own key, or a run of the command, whose own refusal was lost on the way now hears `refused-before`, and not why. It cannot tell that refusal from another caller's. Its next call hears why.
- After several Java conflicts, an HTTP caller's attempt 1 is `refused-before`, which gives the number to use.
- The writer probes its filters for each keyed Java write, as it did for HTTP.
- A new client cannot send a refused key anew through a peer or a writer of 0.7.0. It says `unavailable`. Old clients work as they did, and nothing stored has changed.

## What no server can do

Over plain HTTP, an attempt that was sent before a `refused-before` has the same bytes as one sent after it. So that reply settles only the attempts up to its `actual`. Nor can a conflict end an attempt that skipped numbers.

A peer that answers 503 cannot know whether a proxy gave the request to another first. Turning every such answer into `unknown-outcome` would take back pressure away from all HTTP clients.
So a 503 speaks of one delivery, and the Python client, which cannot see what lies between, no longer takes it for the outcome ([W320](bugs/W320-payment-twice-behind-a-retrying-proxy.md)).
