# S106: a sign-out left the last caller's values to the next

Found by a model that used the console as two people in turn.

**How it showed.** The next caller got a withheld text in List's box, and the log of reads said that she had searched for it. Back and "Who read it" did the same.

**Cause.** The address holds what was typed, and belonged to nobody.

**Fix.** The console asks whose the token is before it shows a page, and marks each entry of the tab's history with that name, role and groups. Another caller gets Find in its place.
While nobody is signed in, a marked address is moved into the entry's state, so that its owner returns to it after a token expires. A link that has no mark yet outlasts a sign-in.
Forms no longer let the browser remember what was typed.

**Rejected.** To reset the address at a sign-out alone would miss Back, a revocation and a `#token=` link. To mark entries with the token would lose a person's page at each expiry.

**Limit.** No page can erase the browser's list of visited pages. The manual says so.

**Tests.** `callers.test.js`, and "whoever is signed out returns to their page" in `sign-in.test.js`, in Chromium.
