# W164: the console's Find showed a refused search as one that found nothing

**Cause.** Find tries a text in several ways, and passed over each that was `invalid`. So `12" pipe`, whose quote is not closed, got "no indexed text starts with it", although a note did.

**Fix.** Find says that texts were not searched, and why. It still shows what it found in other ways.

**Cost.** None.

**Test.** "Find says why it could not search for words, and does not deny the text", in `browser.test.js`.
