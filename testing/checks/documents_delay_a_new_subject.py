#!/usr/bin/env python3
"""Documents in another `bytes` attribute do not delay a new subject's `seal`.

This is documents_stop_sealing.py, but each `seal` is of a subject that has no key yet.
"""

from documents_stop_sealing import check
from http_support import run

run(lambda: check(is_new=True))
