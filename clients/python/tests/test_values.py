"""Every type comes back as it was sent, from every kind of read."""

import pickle
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from enum import Enum
from uuid import UUID

import pytest

import varve
from cluster import Cluster, attribute
from varve import Bookmark, Connection, Entity, Keyword, Symbol, Uri

VALUES: dict[str, list[object]] = {
    "string": ["12.50", '"}\n{"row":\\ é😀\u2028', ":not/keyword", ""],
    "long": [-(2**63), 2**63 - 1],
    "bigint": [7, 10**40],
    "bigdec": [Decimal("12.50"), Decimal("1E+3"), Decimal("0." + "1" * 60)],
    "double": [0.1, 2.0, 1e300],
    "float": [0.1],
    "boolean": [False],
    "keyword": [Keyword("status/open")],
    "symbol": [Symbol("claim/reserved")],
    "uri": [Uri("https://example.com/a")],
    "instant": [datetime(2024, 3, 1, 9, 30, 0, 123456, UTC), datetime(1, 1, 1, tzinfo=UTC)],
    "date": [date(2024, 3, 1)],
    "uuid": [UUID(int=7)],
    "bytes": [b"\x00\xff"],
}


@pytest.fixture(scope="module", autouse=True)
def attributes(cluster: Cluster) -> None:
    pair = attribute("value/pair", "tuple", tupleTypes=["db.type/bigdec", "db.type/date"])
    cluster.connect().transact([pair, *(attribute(f"value/{kind}", kind) for kind in [*VALUES, "ref"])])


@pytest.mark.parametrize(
    ("kind", "value"),
    [*((kind, value) for kind in VALUES for value in VALUES[kind]), ("pair", [Decimal("1.0"), date(2024, 1, 2)])],
)
def test_round_trip(connection: Connection, kind: str, value: object) -> None:
    name = f"value/{kind}"
    saved = connection.transact([{"db/id": "e", name: value}])
    entity = saved.tempids["e"]
    query = f"[:find [?v ...] :in $ ?e :where [?e :{name} ?v]]"
    found = [
        (connection.pull("[*]", entity) or {})[name],
        *connection.query(query, entity),
        *connection.stream(query, entity),
        *(fact.v for fact in connection.datoms("eavt", entity)),
        *(change.v for change in connection.history(entity)),
        *(change.v for change in connection.diff(entity, saved.t - 1)),
        *(fact.v for fact in next(connection.log(saved.bookmark)).facts if fact.e == entity),
    ]
    assert repr(found) == repr([value] * 7)
    assert entity in connection.query(f"[:find [?e ...] :in $ ?v :where [?e :{name} ?v]]", value)


@pytest.mark.parametrize(("kind", "text"), [("date", "0000-12-31"), ("instant", "0000-12-31T23:00:00.000Z")])
def test_the_year_zero_stops_no_read(connection: Connection, kind: str, text: str) -> None:
    test_round_trip(connection, kind, varve.YearZero(text))


def test_a_keyword_names_an_entity(connection: Connection) -> None:
    class Region(Enum):
        NE = Keyword("region/ne")

    connection.transact([{"db/ident": Region.NE}])
    entity = connection.transact([{"db/id": "e", "value/ref": Region.NE}]).tempids["e"]
    assert connection.pull([{"value/ref": ["db/ident"]}], entity) == {"value/ref": {"db/ident": "region/ne"}}


def test_an_enum_of_decimals_is_sent_as_its_value(connection: Connection) -> None:
    class Excess(Decimal, Enum):
        LOW = "250.00"

    assert connection.query("[:find ?x . :in ?x]", Excess.LOW) == Decimal("250.00")


def test_a_key_that_looks_like_a_tag_stays_a_key(connection: Connection) -> None:
    entity = connection.transact([{"db/id": "e", "value/string": "1"}]).tempids["e"]
    assert connection.pull('[(:value/string :as "#bigdec")]', entity) == {"#bigdec": "1"}
    with pytest.raises(varve.InvalidError):
        connection.transact([{"value/bigdec": {"#bigdec": "1"}}])


def test_a_time_in_any_zone_is_the_same_instant(connection: Connection) -> None:
    local = datetime(2024, 3, 1, 10, 30, tzinfo=timezone(timedelta(hours=5, minutes=45)))
    entity = connection.transact([{"db/id": "e", "value/instant": local}]).tempids["e"]
    assert connection.pull(["value/instant"], entity) == {"value/instant": local}


@pytest.mark.parametrize(
    ("name", "value", "error", "words"),
    [
        ("value/bigdec", 0.1, varve.InvalidError, "not of type bigdec"),
        ("value/bigdec", Decimal("NaN"), varve.InvalidError, "not of type bigdec"),
        ("value/double", float("inf"), ValueError, "Out of range"),
        ("value/date", datetime(2024, 3, 1, tzinfo=UTC), varve.InvalidError, "not of type date"),
        ("value/instant", datetime.fromisoformat("2024-03-01"), ValueError, "no time zone"),
        ("value/string", Decimal(1), varve.InvalidError, "not of type string"),
        ("value/string", object(), TypeError, "no type for"),
    ],
)
def test_a_wrong_value_is_refused(
    connection: Connection, name: str, value: object, error: type[Exception], words: str
) -> None:
    with pytest.raises(error, match=words):
        connection.transact([{name: value}])


def test_a_conflict_has_typed_values_and_can_cross_processes(connection: Connection, claim: Entity) -> None:
    with pytest.raises(varve.ConflictError) as caught:
        connection.transact([("db/cas", claim, "claim/reserve", Decimal("1.00"), Decimal("2.00"))])
    error = pickle.loads(pickle.dumps(caught.value))
    assert (error.reason, error.expected, error.actual) == ("cas", Decimal("1.00"), Decimal("100.00"))


def test_a_bookmark_is_kept_as_text() -> None:
    text = "7@00000000-0000-0000-0000-000000000001"
    assert str(Bookmark.parse(text)) == text
    with pytest.raises(ValueError, match="not a bookmark"):
        Bookmark.parse("7")


def test_a_set_is_no_tuple(connection: Connection) -> None:
    connection.transact([attribute("value/point", "tuple", tupleType="db.type/double")])
    with pytest.raises(varve.InvalidError, match="a set has no order"):
        connection.transact([{"value/point": {7.4, 51.5}}])
