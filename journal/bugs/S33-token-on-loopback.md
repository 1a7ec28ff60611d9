# S33: a command gave its token to whatever held a peer's port

**Cause.** HTTPS on loopback had two exceptions: no readable `authority.crt`, and a peer of an earlier release. Its check also accepted
any certificate of the cluster.

**Fix.** Both exceptions are gone. On any address, a token is sent only once the certificate names the peer that was meant.

**Cost.** A command's directory needs `credentials/authority.crt`, and a listed peer must run with its own credentials. Test: `StrangerTest`.
