# Signing in through OpenID Connect

## The problem

A trial of adopting Varve found that no token expired, that there was no way to use a company's directory, and that a write token could
sign as `user: "ceo"`. An insurer must be able to say which person made a change, and to shut that person out.

## Where the settings live

| Option | Verdict |
| --- | --- |
| Options of each peer | 500 peers could disagree, and a change of groups would need them all restarted |
| A new ref, or a new format of the access list | It needs a second mechanism to spread and confirm it. Older log members read the access list, and refuse a new format |
| **A line of the access list, like a token's** | Chosen. It spreads, merges and is revoked by code that the fault tests already cover |

A line's options follow its name, as in a URL. An older release reads that as a token with an odd name, whose hash no secret matches.
That is true of a token with an expiry too, since its hash covers a prefix with a newline, which no header can hold. Without the prefix,
an older peer would have accepted the token for ever. A running peer of the last release was tried, and refused only
those tokens. It also reads the operator's files if it shares their directory, and cannot parse an option there. So a revoked token is
written without its options, and the manual says to upgrade every node first.

## Revoking a person

Revocations are never forgotten, which is what lets copies of the list merge in any order. But someone whose laptop was stolen must
be able to work again. A revocation of "tokens issued before now" would allow that, but would not stop a thief who has a refresh token.
So a revocation is for good, and a readmission is a further line that admits newer tokens. It is revoked like any other.

A write carries two hashes, the provider's and the person's, and the writer refuses it if either is revoked.

## Admins

The writer does not take a peer's word that a caller is an admin, since any application holds a peer's certificate. So it checks the
JWT itself, and transactors need the provider's keys too.

## Keys

Nimbus checks signatures and claims. Its own cache of keys fetches on the caller's thread when it meets an unknown key. Tokens are
checked on network threads, so anybody could then have stalled a peer's connections while the provider was slow. Keys are therefore
fetched in the background, and a token with an unknown key gets `unavailable` meanwhile. The cost is one retry after a provider starts
to use a key that it had not published in advance.

## Smaller choices

- Expiry is checked when a call begins. Access tokens often last five minutes, and a report may stream for longer. A revocation still ends calls in progress.
- The read log had a series of files for each client, named after it. A subject may hold a slash, and thousands of people would mean
  thousands of syncs a second. People share 64 series for each provider, so one of them can crowd out a 64th of the others.
- The console's pages may call only their peer. Exchanging a code needs the provider, so that happens on a page of its own, which
  shows no data.

## How it is tested

`SignInTest` signs bad tokens of 18 kinds, and moves the clock through expiry, a change of keys and a day's outage. `sign-in.test.js`
runs the npm package `oidc-provider` on loopback, with Chromium and a real cluster. No commercial provider has been tried, nor one
over HTTPS. The cost of checking a JWT has not been measured. A connection checks its token at most four times a second.
