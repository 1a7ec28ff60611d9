# W308: the console saved an empty history without a word

Found by a model that moved a claim out of its adjuster's region while her page was open.

**Cause.** A file is read again when its button is pressed, under the newest rights, and nothing held it against the page. Differences, lists and queries had the same fault.

**Fix.** Each such button counts again. If nothing is left it saves no file, and if less is left the page says so. To save the page's own rows instead would hand out what has since been withheld.

**Tests.** "no file is saved of what the caller has lost" in `callers.test.js`, for all four, and "a record's history follows a withholding" in `truth.test.js`.
