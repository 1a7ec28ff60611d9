# S35: a client that loaded a newer revocation list kept the old one

**Cause.** Every list had the same `thisUpdate`, and OpenSSL prefers a list only if it is later.

**Fix.** The date is 1970 plus a second for each revoked certificate. Revocations only grow, so a newer list is always later.
The time of signing would not do: two lists can share a second, and a client whose clock is behind refuses a list from the future.

Test: `CertificateAuthorityTest`.
