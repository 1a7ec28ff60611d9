#!/usr/bin/env python3
"""Checks a Varve export, from docs/audit.md, RFC 8032 and RFC 9162 alone.

usage: check_export.py EXPORT PUBLIC_KEY [KEPT_CHECKPOINT]

Prints one line of JSON for each proven fact: [t, e, attribute, value, added].
Exits with 3 for an entity's export of release 0.2.0, which is genuine but may not be whole.
It shares no code with Varve, and needs only Python's standard library.
"""

import base64
import hashlib
import json
import struct
import sys
import uuid

P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
IDENT, IS_COMPONENT = 1, 5
STAMP = range(20, 25)
FIRST_USER_ATTRIBUTE = 128


def require(condition, problem):
    if not condition:
        sys.exit("not sound: " + problem)


def add(a, b):
    k = D * a[0] * b[0] * a[1] * b[1]
    x = (a[0] * b[1] + b[0] * a[1]) * pow(1 + k, -1, P)
    y = (a[1] * b[1] + a[0] * b[0]) * pow(1 - k, -1, P)
    return x % P, y % P


def times(n, point):
    total = (0, 1)
    for bit in bin(n)[2:]:
        total = add(total, total)
        if bit == "1":
            total = add(total, point)
    return total


def point(encoded):
    odd, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(square, (P + 3) // 8, P)
    if x * x % P != square:
        x = x * pow(2, (P - 1) // 4, P) % P
    require(y < P and x * x % P == square, "not a point of the curve")
    return (x if x % 2 == odd else P - x), y


def ed25519(key, message, signature):
    base = point((4 * pow(5, -1, P) % P).to_bytes(32, "little"))
    r, s = signature[:32], int.from_bytes(signature[32:], "little")
    k = int.from_bytes(hashlib.sha512(r + key + message).digest(), "little") % ORDER
    return s < ORDER and times(s, base) == add(point(r), times(k, point(key)))


def sha256(data):
    return hashlib.sha256(data).digest()


def check_signature(text, lines, public_key):
    name, _, typed = public_key.strip().split("+", 2)
    typed = base64.b64decode(typed)
    key_id = sha256(name.encode() + b"\n" + typed)[:4]
    ours = [base64.b64decode(line.split(" ")[2]) for line in lines.splitlines() if line.startswith(f"— {name} ")]
    ours = [signature[4:] for signature in ours if signature[:4] == key_id]
    require(ours, "it is not signed with this key")
    require(all(ed25519(typed[1:], text.encode(), one) for one in ours), "bad signature")


def open_checkpoint(text, public_key):
    body, lines = text.split("\n\n")
    origin, size, root = body.split("\n")
    require(public_key.strip().startswith(origin + "+"), "it is not signed with this key")
    check_signature(body + "\n", lines, public_key)
    return int(size), base64.b64decode(root)


def statement(export):
    def spell(data):
        return base64.b64encode(data).decode()

    origin, size, root = export["checkpoint"].split("\n")[:3]
    entity = "none" if export["entity"] is None else export["entity"]
    lines = [export["format"], origin, f"{size} {root}", f"entity {entity}"]
    for a in sorted(export["attributes"], key=int):
        lines.append(f"attribute {a} {spell(export['attributes'][a].encode())}")
    for kind in ("transaction", "excerpt"):
        for one in export[kind + "s"]:
            leaf = sha256(b"\0" + base64.b64decode(one["frame"]))
            lines.append(f"{kind} {one['t']} {spell(leaf)}")
    return "\n".join(lines) + "\n"


def climb(index, last, start, proof):
    """The loop of RFC 9162, 2.1.3.2 and 2.1.4.2. Returns the old root and the new."""
    old = new = start
    for sibling in proof:
        require(last > 0, "a proof is too long")
        if index % 2 or index == last:
            old, new = sha256(b"\1" + sibling + old), sha256(b"\1" + sibling + new)
            while index and index % 2 == 0:
                index, last = index // 2, last // 2
        else:
            new = sha256(b"\1" + new + sibling)
        index, last = index // 2, last // 2
    require(last == 0, "a proof is too short")
    return old, new


def extends(old_size, old_root, size, root, proof):
    if old_size in (0, size):
        return old_root == (root if old_size else sha256(b""))
    if old_size & (old_size - 1) == 0:
        proof = [old_root] + proof
    index, last = old_size - 1, size - 1
    while index % 2:
        index, last = index // 2, last // 2
    return old_size < size and climb(index, last, proof[0], proof[1:]) == (old_root, root)


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, count):
        self.at += count
        return self.data[self.at - count : self.at]

    def varint(self):
        byte = self.take(1)[0]
        return byte if byte < 128 else byte - 128 + (self.varint() << 7)

    def signed(self):
        zigzag = self.varint()
        return zigzag >> 1 ^ -(zigzag & 1)

    def integer(self):
        return int.from_bytes(self.take(self.varint()), "big", signed=True)

    def value(self):
        tag = self.take(1)[0]
        if tag <= 2:
            return [None, False, True][tag]
        if tag in (3, 6):
            return self.signed()
        if tag in (4, 5, 13, 14):
            return self.take(self.varint()).decode()
        if tag == 7:
            scale = self.signed()
            return f"{self.integer()}E{-scale}"
        if tag == 8:
            return str(uuid.UUID(bytes=self.take(16)))
        if tag == 9:
            return base64.b64encode(self.take(self.varint())).decode()
        if tag in (10, 11):
            return struct.unpack(*((">d", self.take(8)) if tag == 10 else (">f", self.take(4))))[0]
        if tag == 12:
            return self.integer()
        require(tag == 15, f"unknown tag {tag}")
        return [self.value() for _ in range(self.varint())]


def datoms(frame, expected_t):
    reader = Reader(frame)
    require(reader.take(1) == b"\1" and reader.varint() == expected_t, "a frame is misnumbered")
    reader.take(16)
    e = 0
    for _ in range(reader.varint()):
        e += reader.varint()
        a, added = divmod(reader.varint(), 2)
        yield expected_t, e, a, reader.value(), added == 1


def attested(export, facts, key):
    """Returns the names and the facts of an export in format 2."""
    check_signature(statement(export), export["signature"], key)
    for one in export["excerpts"]:
        facts += datoms(base64.b64decode(one["frame"]), one["t"])

    def shown(t, e, a):
        return export["entity"] in (None, e) or e != 2**52 + t or a not in STAMP

    names = {int(a): name for a, name in export["attributes"].items()}
    return names, sorted((fact for fact in facts if shown(*fact[:3])), key=lambda fact: fact[0])


def unattested(export, facts, size):
    """Returns the names and the facts of an export in format 1."""
    names = {e: v for _, e, a, v, added in facts if a == IDENT and added}
    flags = [(t, e, v and added) for t, e, a, v, added in facts if a == IS_COMPONENT]

    def component(attribute, then):
        return max([(t, flag) for t, e, flag in flags if e == attribute and t <= then], default=(0, False))[1]

    links = [(e, v) for t, e, a, v, _ in facts if component(a, t) or component(a, size)]
    tree = {export["entity"]}
    while more := {child for parent, child in links if parent in tree} - tree:
        tree |= more
    shown = [fact for fact in facts if export["entity"] is None or fact[1] in tree]
    require(shown or export["entity"] is None, "the export lacks every change to its entity")
    for _, _, a, _, _ in shown:
        require(a in names or a < FIRST_USER_ATTRIBUTE, f"the export lacks the transaction that names attribute {a}")
    return names, shown


def main(export_file, key_file, kept_file=None):
    def read(name):
        with open(name, encoding="utf-8") as file:
            return file.read()

    def hashes(holder):
        return [base64.b64decode(one) for one in holder["proof"]] if holder else []

    export, key = json.loads(read(export_file)), read(key_file)
    require(export["format"] in ("varve-export/1", "varve-export/2"), "unknown format")
    size, root = open_checkpoint(export["checkpoint"], key)
    if kept_file:
        kept = open_checkpoint(read(kept_file), key)
        require(extends(*kept, size, root, hashes(export["consistency"])), "history was rewritten")
    facts, last = [], 0
    for one in export["transactions"]:
        t, frame = one["t"], base64.b64decode(one["frame"])
        require(last < t <= size, f"transaction {t} is out of place")
        require(climb(t - 1, size - 1, sha256(b"\0" + frame), hashes(one))[1] == root, f"transaction {t}")
        facts += datoms(frame, t)
        last = t

    old = export["format"] == "varve-export/1"
    names, facts = unattested(export, facts, size) if old else attested(export, facts, key)
    for t, e, a, v, added in facts:
        print(json.dumps([t, e, names.get(a, a), v, added], separators=(",", ":")))
    if old and export["entity"] is not None:
        print("NOT PROVED WHOLE: this format cannot show that nothing was left out.", file=sys.stderr)
        sys.exit(3)


if __name__ == "__main__":
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    try:
        main(*sys.argv[1:])
    except OSError as error:
        sys.exit(f"cannot read {error.filename}: {error.strerror}")
