"""Draws random queries from what docs/guide/sql.md lists. Each has one right answer, whatever the plan.

Equal numbers can be written differently, as 1.0 and 1.00 are. So wherever a query may keep either, it rounds them first.
"""

import re
from dataclasses import dataclass, field
from random import Random

from sql_history import TEXTS, VALUES
from sql_support import quote

ZONES = ["UTC", "America/New_York", "Europe/London", "Asia/Kathmandu", "Australia/Lord_Howe", "America/Sao_Paulo"]
TYPES = {"i": "integer", "l": "bigint", "n": "numeric", "f": "float8", "r": "real", "s": "text", "b": "boolean"}
TYPES |= {"d": "date", "z": "timestamptz", "m": "timestamp", "v": "interval", "y": "bytea"}
LETTERS = {name: letter for letter, name in TYPES.items()}
COMMON = "illlnnnssssbddzzmfry"
CONSTANTS = {
    "i": ["0", "1", "2", "3", "-1", "-2", "7", "12", "100"],
    "l": [*map(str, VALUES["long"]), "2147483648", "9223372036854775807"],
    "n": [*VALUES["bigdec"], "0.5", "1.5", "3.0", "-0.125"],
    "f": [*map(str, VALUES["double"]), "NaN", "Infinity"],
    "r": [*map(str, VALUES["float"])],
    "s": [*TEXTS, "north", "status/open", "C-40"],
    "b": ["true", "false"],
    "d": VALUES["date"],
    "z": [*VALUES["instant"], "2024-03-10 02:30", "2024-11-03 01:30:00", "2024-03-31", "2024-03-31 23:59:59.999999-04"],
    "m": ["2024-03-10 02:30", "2024-11-03 01:30", "2024-02-29 23:59:59.5", "2018-11-04", "1900-01-01 00:00:00.000001"],
    "v": [
        "1 day",
        "24 hours",
        "1 month",
        "30 days",
        "-1 year 2 months",
        "1 month -1 day",
        "3 days 04:05:06",
        "-90 minutes",
    ],
    "y": ["\\x", "\\x00", "\\x80", "\\x616263"],
}
# In a form, {l} is any expression of that letter's type, {k} a small integer, and <a|b> one of its choices.
# A capital letter is a choice among types.
FAMILIES = {"W": "ill", "E": "ilnn", "N": "ilnnfr", "T": "dzm", "A": "ilnsbdzmvy", "B": "ilnsbdzmv"}
PARTS = "<year|quarter|month|week|day|hour|minute|second|dow|isodow|doy|epoch>"
UNITS = "'<year|quarter|month|week|day|hour|minute|second>'"
ZONE = f"'<{'|'.join(ZONES)}>'"
COMPARE = "<=|=|!=|≺|≺=|≻|≻=|IS DISTINCT FROM|IS NOT DISTINCT FROM>"
PATTERN = r"'<%|a%|%c|_|a_c|a\_c|%\%%|__|%É%|ss|i_|%a%b%|two_lines|a\\c|a_b|%σ>'"
FORMS = {
    "i": [
        "({i} <+|-|*|/|%> {i})",
        "<length|char_length>({s})",
        "position({s} IN {s})",
        "strpos({s}, {s})",
        "({d} - {d})",
    ]
    + ["{N}::integer", "{b}::integer", "abs({i})", "({k}::smallint * {i})", "length({y})"],
    "l": ["({l} <+|-|*|/|%> {W})", "mod({l}, {W})", "(- {l})", "abs({l})", "CAST({N} AS bigint)"],
    "n": ["({n} <+|-|*|/|%> {E})", "({E} <-|*|/> {n})", "<abs|sign|round|trunc|ceil|floor>({n})", "(- {n})"]
    + ["<round|trunc>({E}, {k})", "{N}::numeric", "{N}::numeric(<12,2|20,0|50,10>)", f"extract({PARTS} FROM {{T}})"]
    + ["extract(<day|hour|epoch> FROM {v})", "({n} / nullif({n}, 0))", "{E}::text::numeric"],
    "f": ["({f} <+|-|*|/> {N})", "({r} <+|*> {E})", "<abs|sign|round|trunc|ceil|floor>({f})", "{N}::float8"]
    + [f"date_part('{PARTS}', {{T}})", "sqrt(abs({f}))", "<round|floor|sign>({W})"],
    "r": ["({r} <+|-|*> {r})", "{N}::real", "abs({r})"],
    "s": [
        "({s} || {B})",
        "({E} || {s})",
        "concat({A}, {A})",
        "<lower|upper|md5|btrim|ltrim|rtrim|trim>({s})",
        "{A}::text",
    ]
    + ["substring({s} FROM {k} FOR abs({k}))", "substr({s}, {k})", "<left|right|repeat|lpad|rpad>({s}, {k})"]
    + ["<lpad|rpad>({s}, {k}, {s})", "<btrim|ltrim|rtrim>({s}, {s})", "trim(<LEADING|TRAILING|BOTH> {s} FROM {s})"]
    + ["replace({s}, {s}, {s})", "split_part({s}, {s}, <1|2|3>)"]
    + ["""to_char({T}, '<YYYY-MM-DD|YYYY "Q"Q|DD Mon YYYY, HH24:MI:SS|MM/DD>')"""],
    "b": [f"({{{one}}} {COMPARE} {{{other}}})" for one, other in ["NN", "EE", "ll", "ss", "ss", "TT", "bb", "vv", "yy"]]
    + ["({b} <AND|OR> {b})", "({b} <AND|OR> {b})", "(NOT {b})", "({A} IS <|NOT> NULL)", "({b} IS <|NOT> <TRUE|FALSE>)"]
    + [f"({{{t}}} <|NOT> BETWEEN {{{t}}} AND {{{t}}})" for t in "NsT"]
    + [f"({{{t}}} <|NOT> IN ({{{t}}}, {{{t}}}, {{{t}}}))" for t in "Elsd"]
    + [f"({{s}} <|NOT> <LIKE|ILIKE> {PATTERN})", "({s} LIKE {s} ESCAPE '<!|>')", "starts_with({s}, {s})"],
    "d": ["({d} <+|-> {k})", "{T}::date", "make_date(<2024|1900>, <1|2|12>, <1|28>)", "{d}::text::date"],
    "z": ["({z} <+|-> {v})", f"date_trunc({UNITS}, {{z}})", f"date_trunc({UNITS}, {{d}})", "{T}::timestamptz"]
    + [f"({{m}} AT TIME ZONE {ZONE})"],
    "m": ["({m} <+|-> {v})", "({d} <+|-> {v})", f"date_trunc({UNITS}, {{m}})", "{T}::timestamp"]
    + [f"({{z}} AT TIME ZONE {ZONE})", f"({{d}} AT TIME ZONE {ZONE})"],
    "v": ["({z} - {T})", "({m} - {m})", "({v} <+|-> {v})", "({v} * {k})", "(- {v})"],
    "y": [],
}
# These may differ in their last digits, so they are only ever shown.
INEXACT = ["power({f}, {k})", "({W} ^ 2)", "exp({k})", "<ln|log>(abs({f}) + 1)"]

Columns = list[tuple[str, str]]


@dataclass
class Scope:
    columns: Columns = field(default_factory=list)
    # Columns that tell all the rows apart, if there are such.
    keys: list[str] | None = field(default_factory=list)
    grouped: bool = False


@dataclass
class Query:
    # A table is written ⟦name⟧, ⟦name ALL⟧ or ⟦name 12⟧, since the two systems name its past differently.
    # A ⟪name⟫ with capitals has quotes for PostgreSQL alone.
    sql: str
    parameters: list[str | None]
    ordered: bool


class Generator:
    def __init__(
        self, random: Random, tables: dict[str, Columns], filled: list[str], moments: range, ids: list[int]
    ) -> None:
        self.random, self.tables, self.filled, self.moments, self.ids = random, tables, filled, moments, ids
        self.parameters: list[str | None] = []
        self.aliases = 0

    def chance(self, odds: float) -> bool:
        return self.random.random() < odds

    def untyped(self, text: str | None) -> str:
        if self.chance(0.85):
            return quote(text)
        return self.parameter(text)

    def parameter(self, text: str | None) -> str:
        self.parameters.append(text)
        return f"${len(self.parameters)}"

    def constant(self, kind: str) -> str:
        text = None if self.chance(0.05) else self.random.choice(CONSTANTS[kind])
        if text and kind == "l" and self.chance(0.3):
            text = str(self.random.choice(self.ids))
        if text and (kind in "ib" or kind == "n" and "." in text) and self.chance(0.9):
            return f"({text})"
        return f"{self.untyped(text)}::{TYPES[kind]}"

    def fill(self, form: str, scope: Scope, depth: int) -> str:
        def hole(match: re.Match[str]) -> str:
            if match[1] == "k":
                return f"({self.random.randint(-3, 6)})"
            return self.expression(self.random.choice(FAMILIES.get(match[1], match[1])), scope, depth)

        form = re.sub(r"<([^<>]*)>", lambda match: self.random.choice(match[1].split("|")), form)
        return re.sub(r"\{(\w)\}", hole, form.replace("≺", "<").replace("≻", ">"))

    def expression(self, kind: str, scope: Scope, depth: int) -> str:
        if depth <= 0 or self.chance(0.15):
            columns = [name for name, other in scope.columns if other == kind]
            return self.random.choice(columns) if columns and self.chance(0.75) else self.constant(kind)
        if FORMS[kind] and self.chance(0.85):
            return self.fill(self.random.choice(FORMS[kind]), scope, depth - 1)
        forms = ["CASE WHEN {b} THEN # <|ELSE #> END", "CASE {s} WHEN {s} THEN # ELSE # END", "coalesce(#, #)"]
        forms += ["<nullif|greatest|least>(#, #)"] + (["<coalesce|greatest>({E}, #)"] if kind in "nf" else [])
        return self.fill(self.random.choice(forms).replace("#", f"{{{kind}}}"), scope, depth - 1)

    def any(self, scope: Scope, depth: int = 1, kinds: str = COMMON) -> tuple[str, str]:
        if scope.columns and kinds is COMMON and self.chance(0.5):
            return self.random.choice(scope.columns)
        kind = self.random.choice(kinds)
        return self.expression(kind, scope, depth), kind

    def alias(self) -> str:
        self.aliases += 1
        return f"t{self.aliases}"

    def source(self, depth: int) -> tuple[str, Scope]:
        alias = self.alias()
        if depth > 0 and self.chance(0.2):
            sql, kinds = self.query(depth - 1)
            return f"({sql}) {alias}", Scope([(f"{alias}.c{n}", kind) for n, kind in enumerate(kinds)], None)
        if self.chance(0.06):
            form, kind = self.random.choice(
                [
                    ("generate_series(<0|1|-2>, <3|7|-4>, <1|2|-1>)", "i"),
                    ("generate_series(timestamptz '2024-01-31', '2024-05-01', '<1 month|39 days>')", "z"),
                    ("(VALUES (1.5), (2), (NULL), (7.00))", "n"),
                ]
            )
            return f"{self.fill(form, Scope(), 0)} {alias}(x)", Scope([(f"{alias}.x", kind)], [f"{alias}.x"])
        name = self.random.choice([*self.tables, *self.filled * 3, *["claim"] * 8])
        past = (
            "" if name == "db_tx" else self.random.choice(["", "", "", " ALL", f" {self.random.choice(self.moments)}"])
        )
        columns = self.tables[name] + ([("_from_t", "l"), ("_to_t", "l")] if past == " ALL" else [])
        keys = [f"{alias}.{column}" for column, _ in columns if column in ("_id", "value", "_from_t")]
        return f"⟦{name}{past}⟧ {alias}", Scope([(f'{alias}."{column}"', kind) for column, kind in columns], keys)

    def link(self, left: Scope, right: Scope) -> str:
        """Gives an equality of two columns, mostly one that an index can serve."""
        pairs = [(a, b, x) for a, x in left.columns for b, y in right.columns if x == y or {x, y} <= set("iln")]
        ids = [pair for pair in pairs if all(re.search(r'"(_id|value|party)"', name) for name in pair[:2])]
        if not pairs:
            return "true"
        one, other, _ = self.random.choice(ids if ids and self.chance(0.6) else pairs)
        return f"{one} = {other}"

    def sources(self, depth: int, most: int) -> tuple[str, Scope]:
        sql, scope = self.source(depth)
        for _ in range(self.random.randrange(most)):
            other, added = self.source(depth)
            keys = None if scope.keys is None or added.keys is None else scope.keys + added.keys
            both = Scope(scope.columns + added.columns, keys)
            on = self.link(scope, added)
            if self.chance(0.35):
                on += f" {self.random.choice(['AND', 'AND', 'OR'])} {self.condition(both, 0)}"
            join = self.random.choice(["JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN"])
            if most == 2 and self.chance(0.1):
                sql += f" CROSS JOIN {other}"
            elif " JOIN " not in sql and sql[0] == other[0] == "⟦" and self.chance(0.2):
                sql += f" {join} {other} USING (_id)"
            else:
                sql += f" {join} {other} ON {on}"
            scope = both
        return sql, scope

    def subquery(self, outer: Scope, depth: int) -> tuple[str, Scope]:
        sql, scope = self.sources(depth, self.random.choice([1, 1, 1, 2]))
        tests = [self.link(outer, scope)] if self.chance(0.6) else []
        tests += [self.condition(Scope(outer.columns + scope.columns), depth)] if self.chance(0.4) else []
        return f"FROM {sql} WHERE {' AND '.join(tests or ['true'])}", scope

    def condition(self, scope: Scope, depth: int) -> str:
        value, kind = self.random.choice(scope.columns)
        if depth > 0 and self.chance(0.4):
            rest, inner = self.subquery(scope, depth - 1)
            if self.chance(0.3):
                return f"{self.random.choice(['', 'NOT '])}EXISTS (SELECT 1 {rest})"
            test = self.random.choice(["IN", "NOT IN", "= ANY", "<> ALL", "> ALL", "<= ANY", "= ALL", "<> ANY"])
            return f"({value} {test} (SELECT {self.expression(kind, inner, 0)} {rest}))"
        if self.chance(0.15):
            return f"({value} {self.random.choice(['=', '=', '<', '>='])} {self.untyped(self.random.choice(CONSTANTS[kind]))})"
        if self.chance(0.4):
            other = self.random.choice("iln") if kind in "iln" else kind
            form = self.random.choice(["= #", "= #", "IN (#, #, #)", "IS NULL", "IS NOT NULL", "≻= #", "!= #"])
            return f"({value} {self.fill(form.replace('#', f'{{{other}}}'), Scope(), 0)})"
        return self.expression("b", scope, self.random.randint(1, 2))

    def aggregate(self, scope: Scope, window: bool = False) -> tuple[str, str]:
        distinct = "DISTINCT " if not window and self.chance(0.25) else ""
        value, kind = self.any(scope)
        exact, exact_kind = self.any(scope, kinds="lnn")
        exact = settled(exact, exact_kind) if distinct else exact
        text = self.expression("s", scope, 1)
        spread = self.random.choice(["stddev", "stddev_pop", "variance", "var_pop", "var_samp"])
        calls = [("count(*)", "l"), (f"count({distinct}{value})", "l"), (f"{spread}({exact})", "n")]
        calls += [(f"{name}({distinct}{exact})", "n") for name in ("sum", "sum", "avg")]
        calls += [(f"bool_{name}({self.expression('b', scope, 1)})", "b") for name in ("and", "or")]
        calls += [(f"{name}({settled(value, kind)})", kind) for name in ("min", "max") if kind not in "byv"]
        calls += [] if window else [(f"string_agg({distinct}{text}, ',' ORDER BY {text}{self.direction()})", "s")]
        call, kind = self.random.choice(calls)
        filtered = not scope.grouped and self.chance(0.2)
        return call + (f" FILTER (WHERE {self.condition(scope, 0)})" if filtered else ""), kind

    def direction(self) -> str:
        return self.random.choice(["", "", " DESC"]) + self.random.choice(["", "", " NULLS FIRST", " NULLS LAST"])

    def window(self, scope: Scope) -> tuple[str, str]:
        partition = f"PARTITION BY {self.any(scope)[0]} " if self.chance(0.6) else ""
        order = [self.any(scope)[0] + self.direction() for _ in range(self.random.randrange(3))]
        calls = [("rank()", "l"), ("dense_rank()", "l"), ("percent_rank()", "f"), ("cume_dist()", "f")]
        calls += [self.aggregate(scope, window=True) for _ in range(4)]
        frame = "RANGE BETWEEN <UNBOUNDED PRECEDING|CURRENT ROW> AND <CURRENT ROW|UNBOUNDED FOLLOWING>"
        if scope.keys and self.chance(0.6):
            order += scope.keys
            value, kind = self.any(scope)
            calls += [("row_number()", "l"), ("ntile(3)", "i"), (f"lead({value}, 2, {self.constant(kind)})", kind)]
            calls += [(f"{name}({value})", kind) for name in ("lag", "first_value", "last_value")]
            frame = self.random.choice(
                [
                    "ROWS BETWEEN <UNBOUNDED|2|0> PRECEDING AND <CURRENT ROW|1 PRECEDING|1 FOLLOWING|UNBOUNDED FOLLOWING>",
                    "ROWS BETWEEN <1|2> FOLLOWING AND <1|3|UNBOUNDED> FOLLOWING",
                ]
            )
        call, kind = self.random.choice(calls)
        frame = self.fill(frame, scope, 0) if "_value(" in call or self.chance(0.5) else ""
        return f"{call} OVER ({partition}{'ORDER BY ' if order else ''}{', '.join(order)} {frame})", kind

    def select(self, depth: int) -> tuple[str, Columns, str]:
        """Gives what comes before the columns, the columns, and what follows them."""
        sql, scope = self.sources(depth, self.random.choice([1, 2, 2, 3]))
        rest = f"FROM {sql}" + (f" WHERE {self.condition(scope, depth)}" if self.chance(0.5) else "")
        start = "DISTINCT " if self.chance(0.15) else ""
        if self.chance(0.35):
            keys = [self.any(scope) for _ in range(self.random.randrange(3))]
            keys = [(key, kind) for key, kind in keys if re.search(r"t\d+\.", key)]
            rest += f" GROUP BY {', '.join(key for key, _ in keys)}" if keys else ""
            groups = Scope([(settled(*key), key[1]) for key in keys], [key for key, _ in keys], grouped=True)
            shown = groups.columns + [self.aggregate(scope) for _ in range(self.random.randint(1, 2))]
            groups.columns = shown[:]
            rest += f" HAVING {self.condition(groups, 0)}" if self.chance(0.3) else ""
            return start, shown + ([self.window(groups)] if self.chance(0.2) else []), rest
        shown = [self.any(scope) for _ in range(self.random.randint(1, 3))]
        if self.chance(0.3):
            shown.append(self.window(scope))
        elif depth > 0 and self.chance(0.3):
            inner_rest, inner = self.subquery(scope, depth - 1)
            call, kind = self.aggregate(inner)
            shown.append((f"(SELECT {call} {inner_rest})", kind))
        elif depth > 0 and self.chance(0.2):
            shown.append((self.condition(scope, depth), "b"))
        return start, shown, rest

    def query(self, depth: int, ordered: bool = False) -> tuple[str, list[str]]:
        start, shown, rest = self.select(depth)
        kinds = [kind for _, kind in shown]
        combined, limited = self.chance(0.15), self.chance(0.2)
        if start or combined or limited or ordered:
            shown = [(settled(value, kind), kind) for value, kind in shown]
        sql = f"{', '.join(f'{value} AS c{n}' for n, (value, _) in enumerate(shown))} {rest}"
        order = [f"{self.random.choice([n + 1, f'c{n}'])}{self.direction()}" for n in range(len(shown))]
        self.random.shuffle(order)
        if (ordered or limited) and not start and not combined and " OVER " not in sql and self.chance(0.3):
            start = f"DISTINCT ON ({order[0].split()[0]}) "
        sql = f"SELECT {start}{sql}"
        for _ in range(self.random.randint(1, 2) if combined else 0):
            other, scope = self.sources(0, 2)
            values = ", ".join(settled(self.expression(kind, scope, 0), kind) for kind in kinds)
            sql += f" {self.random.choice(['UNION', 'UNION ALL', 'INTERSECT', 'EXCEPT'])} SELECT {values} FROM {other}"
        sql += f" ORDER BY {', '.join(order)}" if ordered or limited else ""
        if limited:
            sql += self.fill(" <LIMIT 0|LIMIT 3|LIMIT 10 OFFSET 2|OFFSET 4|FETCH FIRST 5 ROWS ONLY>", Scope(), 0)
        return sql, kinds

    def repeated(self) -> str:
        """Uses one parameter with no type in several clauses, whose order decides which type it gets."""
        source, scope = self.source(0)
        kinds, texts = self.random.choice(
            [("dzm", ["2024-03-10 17:00:00+00", "2024-11-03 01:30:00"]), ("lnf", ["2", "0.1", "7"])]
        )
        name = self.parameter(self.random.choice(texts))

        def test() -> str:
            return f"({self.expression(self.random.choice(kinds), scope, 0)} <= {name})"

        def maybe(clause: str) -> str:
            return clause if self.chance(0.6) else ""

        if self.chance(0.5):
            shown = maybe(f"{test()}, ") + maybe(f"rank() OVER (ORDER BY {test()}), ")
            rest = f"WHERE {test()}" + maybe(f" ORDER BY {test()}")
        else:
            shown = maybe(f"count(*) FILTER (WHERE {test()}), ")
            rest = maybe(f"WHERE {test()} ") + f"GROUP BY {test()}" + maybe(f" HAVING bool_or({test()})")
        return f"SELECT {shown}{maybe(f'{name} - {name}::{TYPES[kinds[1]]}, ')}1 FROM {source} {rest}"

    def capitals(self) -> str:
        """Sorts by the name of a result that a cast has made of a column with capitals."""
        name = "⟪txInstant⟫"
        start = self.random.choice(["", "DISTINCT ", f"DISTINCT ON ({name}) "])
        value = self.random.choice([f"{name}::date", f"CASE WHEN t % 3 = 0 THEN NULL ELSE {name} END"])
        return f"SELECT {start}{value}, t FROM db_tx ORDER BY {name}{self.direction()}, t DESC"

    def draw(self) -> Query:
        self.parameters, self.aliases = [], 0
        ordered, shape = False, self.random.random()
        if shape < 0.4:
            source, scope = self.source(0)
            value = self.any(scope, self.random.randint(1, 3), "ilnnfrssbbdzzmv")[0]
            value = self.fill(self.random.choice(INEXACT), scope, 0) if shape < 0.01 else value
            sql = f"SELECT {value} FROM {source}"
        elif shape > 0.95:
            ordered = shape > 0.995
            sql = self.capitals() if ordered else self.repeated()
        elif shape < 0.46:
            inner, kinds = self.query(0)
            left, right = (Scope([(f"{name}.c{n}", kind) for n, kind in enumerate(kinds)]) for name in ("t0", "w"))
            sql = f"WITH w AS ({inner} ) SELECT * FROM w t0 LEFT JOIN w ON {self.link(left, right)}"
            sql += f" WHERE {self.condition(left, 0)}"
        else:
            ordered = self.chance(0.4)
            sql = self.query(self.random.choice([0, 0, 1, 1, 2]), ordered)[0]
        # Some parameters were drawn for parts that were then left out.
        used = sorted({int(number) for number in re.findall(r"\$(\d+)", sql)})
        sql = re.sub(r"\$(\d+)", lambda match: f"${used.index(int(match[1])) + 1}", sql)
        return Query(sql, [self.parameters[number - 1] for number in used], ordered)


def settled(value: str, kind: str) -> str:
    return f"round({value}, 4)" if kind == "n" else value
