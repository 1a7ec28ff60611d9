# W146: a CSV that a proxy cut short looked whole

**Cause.** HTTP/1.0 has no chunks, and CSV has no last line. Only a reset told of a failure, and some proxies hide resets.

**Fix.** Over HTTP/1.0, a CSV of more than one part is written to a scratch file first, and sent with its `Content-Length`.
A row that fails is then an ordinary error. Refusing such a request would have been shorter, but nginx speaks HTTP/1.0 by default.

**Cost.** There the whole answer must be made within the time limit, and needs its size on disk. HTTP/1.1 is unchanged. Test: `CutShortTest`.
