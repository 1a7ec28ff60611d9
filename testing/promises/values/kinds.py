"""The attributes and values of the record of value types."""

import base64
import random
import struct
import uuid
from decimal import Decimal

from support import attribute

ENDS = ["", "\0", "\0\0", "\1", "a", "b", "\xff", "\uffff", "\U0001f600", "a\0"]
STEMS = [0, 1, 15, 31, 47, 62, 63, 64, 126, 127, 254, 255, 256, 1023, 4100]
WHOLE = [0, 1, -1, 127, 128, -128, -129, 2**31, -(2**31), 2**53 + 1, 2**63 - 1, -(2**63), *range(2, 40)]


def single(number: float) -> float:
    return struct.unpack("f", struct.pack("f", number))[0]


def pools(rng: random.Random) -> dict[str, list]:
    """The values to write of each type, at the edges of its range and of its stored forms."""
    texts = sorted({"x" * n + end for n in STEMS for end in rng.sample(ENDS, 4)} | {"x" * 70_000 + e for e in "ab"})
    return {
        "string": texts,
        "keyword": [f"{n}{'k' * s}{e}" for n in ("", "a/", "a.b/", "a-b/") for s in (1, 64, 300) for e in "abc"],
        "symbol": [f"{n}{'s' * s}{e}" for n in ("", "a/") for s in (1, 64, 300) for e in "abc"],
        "boolean": [True, False],
        "long": WHOLE,
        "bigint": [str(n) for n in WHOLE]
        + [str(s * 10**p + d) for s in (1, -1) for p in (19, 200, 1000) for d in (0, 1, 2)],
        "bigdec": ["0", "0.00", "1.5", "1.50", "-1.5", "-1.500", "100", "100.0", "0.001", "0.0010"]
        + [f"{s}{'7' * p}.{d}" for s in ("", "-") for p in (1, 18, 19, 200, 900) for d in ("1", "10", "11", "2")],
        "double": [
            0.0,
            5e-324,
            -5e-324,
            1.7976931348623157e308,
            -1.7976931348623157e308,
            0.1,
            0.30000000000000004,
            *(n / 4 for n in range(-9, 9)),
        ],
        "float": [single(n) for n in (0.5, -0.5, 1, 2**24, 2**-20, *(n / 8 for n in range(20)))],
        "instant": [
            f"{y}-01-01T00:00:00.{f}Z"
            for y in ("0001", "1969", "1970", "2024", "9999")
            for f in ("000", "001", "000001", "999999")
        ],
        "uuid": [
            str(uuid.UUID(int=a << 64 | b))
            for a in (0, 1, 2**63 - 1, 2**63, 2**64 - 1)
            for b in (0, 2**63 - 1, 2**63, 2**64 - 1)
        ],
        "uri": [f"http://h/{'p' * s}{e}" for s in (0, 60, 300, 3000) for e in ("", "a", "b", "/", "?q")],
        "bytes": [
            base64.b64encode(f * n + e).decode()
            for f in (b"\0", b"\xff")
            for n in (1, 63, 64, 300, 5000)
            for e in (b"\1", b"\x80", b"\xfe\0")
        ],
        "tuple": [
            [a, b] for a in (None, *rng.sample(texts[:-8], 8)) for b in (None, -1, 0, 7) if (a, b) != (None, None)
        ],
    }


KINDS = {f"{shape}/{kind}": kind for kind in pools(random.Random(0)) for shape in ("one", "many", "sole")}
KINDS |= {"one/ref": "ref", "many/ref": "ref"}
SCHEMA = [attribute("e/id", "long", unique="identity")] + [
    attribute(
        name,
        kind,
        **{"cardinality": "many"}
        if name.startswith("many")
        else {"unique": "value"}
        if name.startswith("sole")
        else {},
        **{"tupleTypes": ["string", "long"]} if kind == "tuple" else {},
    )
    for name, kind in KINDS.items()
]
PAIR = ["one/long", "one/string"]
RANGED = ("string", "long", "bigint", "bigdec", "double", "float", "instant", "bytes", "uri")


def key(a, v):
    """Equal values have equal keys, and for the types in RANGED the keys sort as the values do."""
    kind = KINDS.get(a)
    if kind in ("bigint", "bigdec"):
        return Decimal(v)
    if kind == "instant":
        return v.rstrip("Z").ljust(26, "0")
    if kind == "float":
        return single(v)
    return base64.b64decode(v) if kind == "bytes" else tuple(v) if isinstance(v, list) else v
