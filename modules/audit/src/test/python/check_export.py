#!/usr/bin/env python3
"""Checks a Varve export, from docs/reference/proofs.md, RFC 8032 and RFC 9162 alone.

usage: check_export.py EXPORT PUBLIC_KEY [KEPT_CHECKPOINT [REPLACED_KEY ...]]

Prints one line of JSON for each proven fact: [t, e, attribute, value, added], and says on
standard error whether they are an entity's whole history or only chosen transactions.
Exits with 3 for an entity's export of release 0.2.0, which is genuine but may not be whole.
It shares no code with Varve, and needs only Python's standard library.
"""

import base64
import codecs
import datetime
import hashlib
import json
import re
import struct
import sys
import uuid

P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
IDENT, IS_COMPONENT = 1, 5
STAMP, KEY = range(20, 25), 22
FIRST_USER_ATTRIBUTE = 128
UNATTESTED, ATTESTED = "varve-export/1", "varve-export/2"
FIELDS = {UNATTESTED: {"format", "db", "t", "checkpoint", "entity", "transactions", "consistency"}}
FIELDS[ATTESTED] = FIELDS[UNATTESTED] | {"excerpts", "attributes", "signature"}
CHECKPOINT = re.compile(
    r"([^\s+]+)\n(0|[1-9][0-9]{0,17})\n([A-Za-z0-9+/]{43}=)\n\n((?:— [^\s+]+ [A-Za-z0-9+/]+={0,2}\n)+)", re.ASCII
)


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


def spell(data):
    return base64.b64encode(data).decode()


def unspell(text):
    data = base64.b64decode(text)
    require(spell(data) == text, "some base64 is not as it was exported")
    return data


def tidy(text):
    """Undoes what editors do to a key or a checkpoint."""
    return text.replace("\ufeff", "").replace("\r\n", "\n").strip()


class Key:
    def __init__(self, text):
        self.name, given_id, typed = tidy(text).split("+", 2)
        typed = unspell(typed)
        self.id, self.bytes = sha256(self.name.encode() + b"\n" + typed)[:4], typed[1:]
        require(typed[0] == 1 and len(typed) == 33 and self.id.hex() == given_id, "this is not a public key")

    def signatures(self, lines):
        """Passes over the lines of other keys."""
        start = f"— {self.name} "
        named = [line[len(start) :] for line in lines if line.startswith(start)]
        return [unspell(one)[4:] for one in named if base64.b64decode(one[:8])[:4] == self.id]

    def check(self, text, lines):
        ours = self.signatures(lines)
        require(ours, "it is not signed with this key")
        require(all(len(one) == 64 and ed25519(self.bytes, text.encode(), one) for one in ours), "bad signature")


class Checkpoint:
    def __init__(self, text):
        parts = CHECKPOINT.fullmatch(text)
        require(parts, "this is not a checkpoint")
        self.origin, self.size, self.root = parts[1], int(parts[2]), unspell(parts[3])
        self.body, self.lines = text[: parts.start(4) - 1], parts[4].splitlines()

    def is_of(self, key_name):
        """After a recovery, the new identity follows the key's name."""
        return (self.origin + "/").startswith(key_name + "/")

    def check(self, key):
        require(self.is_of(key.name), "it is not signed with this key")
        key.check(self.body, self.lines)


def without_repeats(pairs):
    require(len(dict(pairs)) == len(pairs), "a field is given twice")
    return dict(pairs)


def require_fields(holder, names, what):
    require(isinstance(holder, dict) and set(holder) == set(names), f"{what} has other fields than it should")


def is_number(value):
    return type(value) is int and 0 <= value < 2**63


def listed(value):
    require(isinstance(value, list), "a list has another type")
    return value


def hashes(holder):
    proof = [unspell(one) for one in listed(holder["proof"])]
    require(all(len(one) == 32 for one in proof), "a hash has another length")
    return proof


def open_export(text):
    """Returns an export and its checkpoint. Nothing that a person could read in it is left unchecked."""
    export = json.loads(text, object_pairs_hook=without_repeats)
    require(export["format"] in FIELDS, "unknown format")
    require_fields(export, FIELDS[export["format"]], "the export")
    checkpoint = Checkpoint(export["checkpoint"])
    require(is_number(export["t"]) and export["t"] == checkpoint.size, "its t is not that of its checkpoint")
    require(export["db"] == checkpoint.origin.split("/")[-1], "its db is not that of its checkpoint")
    require(export["entity"] is None or is_number(export["entity"]), "its entity is not a number")
    for kind, names in (("transactions", ("t", "frame", "proof")), ("excerpts", ("t", "frame"))):
        for one in listed(export.get(kind, [])):
            require_fields(one, names, f"one of its {kind}")
            require(is_number(one["t"]), f"one of its {kind} has no number")
    if (growth := export["consistency"]) is not None:
        require_fields(growth, ("since", "proof"), "its proof of consistency")
        require(is_number(growth["since"]) and growth["since"] <= checkpoint.size, "a proof starts outside the log")
        hashes(growth)
    require(all(a == str(int(a)) for a in export.get("attributes", {}).keys()), "an attribute has no number")
    return export, checkpoint


def statement(export, checkpoint):
    entity = "none" if export["entity"] is None else export["entity"]
    lines = [export["format"], checkpoint.origin, f"{checkpoint.size} {spell(checkpoint.root)}", f"entity {entity}"]
    for a in sorted(export["attributes"], key=int):
        lines.append(f"attribute {a} {spell(export['attributes'][a].encode())}")
    for kind in ("transaction", "excerpt"):
        for one in export[kind + "s"]:
            leaf = sha256(b"\0" + unspell(one["frame"]))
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
        return not proof and old_root == (root if old_size else sha256(b""))
    if old_size & (old_size - 1) == 0:
        proof = [old_root] + proof
    index, last = old_size - 1, size - 1
    while index % 2:
        index, last = index // 2, last // 2
    return old_size < size and climb(index, last, proof[0], proof[1:]) == (old_root, root)


def day(days):
    """Python has no year 0, but the calendar repeats every 400 years."""
    cycles, rest = divmod(days, 146_097)
    date = datetime.date(1970, 1, 1) + datetime.timedelta(rest)
    return f"{date.year + 400 * cycles:04}-{date:%m-%d}"


def instant(micros):
    days, rest = divmod(micros, 86_400_000_000)
    seconds, fraction = divmod(rest, 1_000_000)
    time = datetime.time(seconds // 3600, seconds // 60 % 60, seconds % 60, fraction)
    return f"{day(days)}T{time.isoformat('microseconds' if rest % 1000 else 'milliseconds')}Z"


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
        if tag == 3:
            return self.signed()
        if tag == 6:
            return instant(self.signed())
        if tag == 18:
            return day(self.signed())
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


def attested(export, checkpoint, facts, key):
    """Returns the names and the facts of an export in format 2."""
    key.check(statement(export, checkpoint), [export["signature"]])
    whole = {one["t"] for one in export["transactions"]}
    excerpts = [fact for one in export["excerpts"] for fact in datoms(unspell(one["frame"]), one["t"])]
    facts += [fact for fact in excerpts if fact[0] not in whole]
    stamped = {t for t, e, a, _, _ in excerpts if e == 2**52 + t and a == KEY}

    def shown(t, e, a):
        return export["entity"] in (None, e) or e != 2**52 + t or a not in STAMP or t in stamped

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


def read(name):
    with open(name, "rb") as file:
        data = file.read()
    return data.decode("utf-16" if data[:2] in (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE) else "utf-8-sig")


def check_kept(text, keys, export, checkpoint):
    """Takes a checkpoint as text, or in the JSON of an export or of the HTTP call's reply."""
    kept = Checkpoint(tidy(json.loads(text)["checkpoint"] if text.strip().startswith("{") else text) + "\n")
    require(any(kept.is_of(line.split(" ")[1]) for line in kept.lines), "a checkpoint has no signature of its origin")
    # An ancestor's checkpoint has another key. Whoever kept it vouches for it.
    if own := [key for key in keys if kept.is_of(key.name)]:
        kept.check(next((key for key in own if key.signatures(kept.lines)), own[0]))
    proof = []
    if kept.size != checkpoint.size:
        growth = export["consistency"]
        require(growth and growth["since"] == kept.size, f"it has no proof that starts at t = {kept.size}")
        proof = hashes(growth)
    require(extends(kept.size, kept.root, checkpoint.size, checkpoint.root, proof), "history was rewritten")
    if not own:
        print("The kept checkpoint's signature is not checked: give its key for that.", file=sys.stderr)


def main(export_file, key_file, kept_file=None, *replaced_key_files):
    key = Key(read(key_file))
    export, checkpoint = open_export(read(export_file))
    checkpoint.check(key)
    if kept_file:
        check_kept(read(kept_file), [key, *(Key(read(name)) for name in replaced_key_files)], export, checkpoint)
    facts, last, size = [], 0, checkpoint.size
    for one in export["transactions"]:
        t, frame = one["t"], unspell(one["frame"])
        require(last < t <= size, f"transaction {t} is out of place")
        require(climb(t - 1, size - 1, sha256(b"\0" + frame), hashes(one))[1] == checkpoint.root, f"transaction {t}")
        facts += datoms(frame, t)
        last = t

    old = export["format"] == UNATTESTED
    names, facts = unattested(export, facts, size) if old else attested(export, checkpoint, facts, key)
    for t, e, a, v, added in facts:
        print(json.dumps([t, e, names.get(a, a), v, added], separators=(",", ":")))
    sys.stdout.flush()
    if export["entity"] is None:
        print("Sound: these are chosen transactions, and not the whole history of anything.", file=sys.stderr)
    elif old:
        print("NOT PROVED WHOLE: this format cannot show that nothing was left out.", file=sys.stderr)
        sys.exit(3)
    else:
        print(
            f"Sound: the signer states that this is the whole history of entity {export['entity']}.",
            file=sys.stderr,
        )


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    try:
        main(*sys.argv[1:])
    except OSError as error:
        sys.exit(f"{error.filename or 'the output'}: {error.strerror}")
    except (ValueError, TypeError, LookupError, AttributeError) as error:
        sys.exit(f"not sound: a file is not in its format ({error!r})")
