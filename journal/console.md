# The web console

An auditor needs to see a claim on a date, and to trust what is on the screen. Nothing here was
benchmarked: these choices were reasoned, and then tried in Chromium.

## Where a past state comes from

The page holds a claim's whole history, for the timeline. It could replay that history to any t, and
stepping would need no call. I chose to pull at each t instead, and to use the history only to say who
recorded each value. A replay would be a second implementation of "as of", in another language, which
would have to follow component flags through time. The screen should show the database's answer.

That needed `/v1/schema`. A pull of the past names attributes as they were then, while a history names
them as they are now, so rows are matched by attribute id.

## Exact numbers and inert text

`longsAsStrings` would cover stored longs, but the arguments of a query go the other way, and `650.10`
must not lose its scale. So the page reads each number's source text in `JSON.parse`, and sends arguments
with `JSON.rawJSON`. A browser without those gets an error rather than a rounded amount.

All elements come from one function that makes text nodes of strings. The policy requires Trusted Types
and allows no policy, so a later `innerHTML` throws instead of becoming a hole.

In CSV, the usual advice is to put an apostrophe before anything that starts with `-`. That turns every
negative amount into text, so I exempted whatever looked like a number. That was a mistake: the text `0012345` looks like one too.
Of 27 awkward texts in quotes, LibreOffice Calc with detection of special numbers turned 16 into numbers, dates or truth values, and it
rounded a long to 15 digits. With the guard it altered none. Excel was not tried.

The guard needs each cell's type, and JSON writes a decimal as a string. A history has the attribute. For a query I considered inferring
each column's type from its text, which fails for anything computed. The export asks for EDN instead, which keeps the types apart, at the
price of a 50-line reader. `="0012345"` would hide the apostrophe, but it is a formula, and other readers of CSV would have to undo it.

## What misled

- A change's time is shown to the second, and typing it meant the start of that second, which is before the change. A typed minute or
  second now means its end, as a day did. Showing microseconds everywhere would have been exact and unreadable.
- A frozen peer keeps its connections open, so the Cluster page's poll never failed and its last verdict stood. Every call has a time limit.
- A number was resolved once, at the newest basis. A page still shows one entity, since splicing two records into one timeline would
  hide that they are two. It lists the others, and a typed moment leads to the one that had the number then.

## The end of a day

Adding a day to midnight and taking off a microsecond is wrong where midnight is skipped or comes twice.
The page looks for the last second at which the zone's clocks had not passed 23:59:59. A test checks every
day of 2022 in every zone against the platform's calendar.

## Peer lag

My first survey of the nodes was a call over the cluster's own connections. It failed for exactly the nodes
that it was meant for: a peer's credentials may serve no other node. That rule is worth more than a plot,
so the survey asks `/health` over HTTP, with the code that `varve status` already had.

Either survey would also have missed most peers, which live inside applications and are not listed. But
each request for the feed says where its peer is, so the feed's servers report the largest gap of the last
second or two. An application that has frozen asks for nothing and is not seen.

## Operating it from the manual

I ran `init`, `create` and the foreground commands with ten nodes on addresses off loopback, in one
network namespace, each node with only its own files. The machine had 32 cores and a load average near 60.
One client sent about 140 writes and 550 checked past reads a second over HTTPS, and went to the other
peer when one was gone or starting. Each trial ran once.

| Trial | Reads | Failed or wrong | Writes |
| --- | ---: | ---: | --- |
| Every node restarted in turn, then a handover | 30,460 | 0 | 7,982, none failed, the slowest in 0.74 s |
| A storage node added, one replaced, one removed | 23,254 | 0 | 6,507, none failed |
| One log member killed for good and another restarted, then `recover` and `replace` | 20,483 | 0 | Failed until `recover`, as the restart rule requires |

The protocols held. What failed was the telling. In the last trial the waiting member logged nothing, and
nothing pointed to `recover`. `create` waited in silence for a storage node that had not been started.
Credentials from another cluster gave "unable to find valid certification path". A standby repeated one
complaint ten times a second, because its list of causes came in a new order each time.

Idle, the ten nodes used 0.5 to 0.6 of a core in all, in their first minutes, three fifths of it on the storage
nodes and the writer, which commit a watermark every 50 ms. That was not pursued.
