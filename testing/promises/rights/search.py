"""Which texts a search finds, by docs/guide/search.md. It knows only the Latin alphabet."""

import re
import unicodedata
from functools import cache


@cache
def words(text: str) -> tuple[str, ...]:
    """Without capitals and accents. A search's word keeps its `*`."""
    plain = "".join(c for c in unicodedata.normalize("NFD", text) if not unicodedata.combining(c))
    return tuple(re.findall(r"[a-z0-9]+\*?", plain.lower()))


def is_rare(word: str) -> bool:
    """Whether it is one of the load's numbered words, or such a word with `*` for its last digit."""
    return bool(re.fullmatch(r"w\d{3}[\d*]", word))


def _fits(wanted: str, word: str) -> bool:
    return word.startswith(wanted[:-1]) if wanted.endswith("*") else word == wanted


def matches(search: str, text: str) -> bool:
    have = words(text)
    return all(
        any(all(map(_fits, phrase, have[i:])) for i in range(len(have) - len(phrase) + 1))
        for phrase in map(words, re.findall(r'"[^"]*"|\S+', search))
    )
