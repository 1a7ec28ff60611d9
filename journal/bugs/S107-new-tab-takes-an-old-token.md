# S107: a new tab could take the previous caller's token

Found by a model that opened a `#token=` link in one of two tabs.

**Cause.** A sign-in changed one tab only, and a new tab takes the token of whichever answers first.

**Fix.** A browser has one caller. Each way of signing in gives the token to every tab, and destroys those that sleeping tabs have left. The header says who is signed in.

**Test.** "a sign-in replaces the caller in every tab" in `callers.test.js`, in Chromium.
