"""Bases, pages, streams and the ways to reach a peer."""

import multiprocessing
from collections.abc import Callable, Iterator
from decimal import Decimal
from pathlib import Path

import pytest

import varve
from cluster import Cluster, attribute, command
from proxy import Proxy, cut_at
from varve import Connection, Entity

ROWS = 30_000
NUMBERS = "[:find [?n ...] :in $ ?e :where [?e :sample/numbers ?n]]"


@pytest.fixture
def sample(connection: Connection) -> int:
    connection.transact([attribute("sample/numbers", "long", cardinality="many")])
    return connection.transact([{"db/id": "e", "sample/numbers": range(ROWS)}], timeout=60).tempids["e"]


@pytest.mark.parametrize("read", ["stream", "datoms", "history", "log"])
def test_rows_go_on_after_an_error(
    cluster: Cluster, connection: Connection, proxy: Proxy, sample: int, read: str
) -> None:
    start = connection.db().bookmark.t
    connection.transact([{"db/id": sample, "sample/numbers": range(ROWS, 3 * ROWS)}], timeout=60)
    bookmark = connection.transact([]).bookmark

    def rows(db: varve.Database) -> Iterator[object]:
        reads: dict[str, Callable[[], Iterator[object]]] = {
            "stream": lambda: db.stream(NUMBERS, sample),
            "datoms": lambda: db.datoms("eavt", sample),
            "history": lambda: db.history(sample),
            "log": lambda: db.log(start),
        }
        return reads[read]()

    failing = rows(cluster.connect(proxy.url, retry_for=0, timeout=60).as_of(bookmark))
    proxy.faults += [cut_at(0.5 if read in ("stream", "datoms") else 1), cut_at(0), cut_at(0)]
    given, errors = list[object](), 0
    while True:
        try:
            given.append(next(failing))
        except varve.UnavailableError:
            errors += 1
        except StopIteration:
            break
    assert errors >= 2
    assert given == list(rows(cluster.connect(timeout=60).as_of(bookmark)))


def test_a_sign_of_life_is_no_row(cluster: Cluster, connection: Connection, proxy: Proxy, claim: Entity) -> None:
    proxy.faults.append(lambda deliver: deliver().replace(b"}\n", b'}\n{"wait":true}\n', 2))
    through = cluster.connect(proxy.url, retry_for=0).as_of(connection.db().bookmark.t)
    assert [fact.a for fact in through.datoms("eavt", claim)] == ["claim/number", "claim/reserve"]


def test_a_value_never_moves(connection: Connection, claim: Entity) -> None:
    before = connection.db()
    saved = connection.transact([("db/add", claim, "claim/reserve", Decimal("7.00"))], user="ann", reason="Inspection")
    connection.transact([("db/retractEntity", claim)])
    assert before.pull(["claim/reserve"], claim) == {"claim/reserve": Decimal("100.00")}
    moments: list[varve.Moment] = [saved.t, saved.bookmark, saved.instant]
    for then in map(connection.as_of, moments):
        assert then.bookmark == saved.bookmark
        assert then.pull(["claim/reserve"], claim) == {"claim/reserve": Decimal("7.00")}
        assert [(entry.user, entry.reason) for entry in then.log(saved.instant)] == [("ann", "Inspection")]
        assert sorted((change.v, change.added) for change in then.diff(claim, before.bookmark)) == [
            (7, True),
            (100, False),
        ]
        assert ("claim/reserve", "bigdec") in [(found.ident, found.type) for found in then.schema()]
    assert connection.pull("[*]", claim) is None


def test_a_query_takes_another_moment_as_a_source(connection: Connection, claim: Entity) -> None:
    before = connection.db()
    connection.transact([("db/add", claim, "claim/reserve", 7)])
    query = "[:find [?was ?now] :in $ $then ?c :where [$then ?c :claim/reserve ?was] [?c :claim/reserve ?now]]"
    assert connection.query(query, {"asOf": before.bookmark}, claim) == [100, 7]


def test_pages_keep_their_basis(cluster: Cluster, connection: Connection, sample: int) -> None:
    first = connection.page(NUMBERS, sample, limit=ROWS - 2)
    connection.transact([("db/add", sample, "sample/numbers", ROWS)])
    last = cluster.connect().page(NUMBERS, sample, limit=10, cursor=first.next)
    assert (first.rows + last.rows, last.next, last.bookmark) == (list(range(ROWS)), None, first.bookmark)


def test_a_long_history_keeps_its_basis(connection: Connection, sample: int) -> None:
    changes = connection.history(sample)
    first = next(changes)
    connection.transact([("db/add", sample, "sample/numbers", ROWS)])
    assert sorted(change.v for change in [first, *changes]) == list(range(ROWS))


def test_a_history_names_the_other_holders_of_a_number(connection: Connection, claim: Entity) -> None:
    first = next(connection.history(claim))
    assert connection.history(claim).other_holders == []
    assert isinstance(claim, tuple)
    connection.transact([("db/retractEntity", claim)])
    saved = connection.transact([{"db/id": "again", "claim/number": claim[1]}])
    history = connection.history(claim)
    assert history.other_holders == [first.e]
    assert [change.e for change in history] == [saved.tempids["again"]]
    assert history.other_holders == connection.diff(claim, saved.t - 1).other_holders == [first.e]


def test_a_long_log_keeps_its_basis(connection: Connection) -> None:
    saved = [connection.transact([{"note/body": "x" * 2**21}]).t for _ in range(5)]
    entries = connection.log(saved[0])
    first = next(entries)
    connection.transact([])
    assert [entry.t for entry in [first, *entries]] == saved


def test_a_cut_stream_goes_on_at_its_basis(cluster: Cluster, proxy: Proxy, sample: int) -> None:
    connection = cluster.connect(proxy.url)
    connection.db(sync=True)
    proxy.faults += [cut_at(0.5), cut_at(0.2), cut_at(0.9)]
    rows = connection.stream(NUMBERS, sample)
    first = next(rows)
    cluster.connect(proxy.peer).transact([("db/add", sample, "sample/numbers", -1)])
    assert [first, *rows] == list(range(ROWS))
    assert not proxy.faults


def test_a_cut_stream_never_looks_whole(cluster: Cluster, proxy: Proxy, sample: int) -> None:
    db = cluster.connect(proxy.url, retry_for=0).db(sync=True)
    proxy.faults.append(cut_at(0.5))
    with pytest.raises(varve.UnavailableError, match="cut short"):
        list(db.stream(NUMBERS, sample))


def test_streams_that_are_left_do_not_pile_up(connection: Connection, sample: int) -> None:
    for _ in range(20):
        assert next(connection.datoms("eavt", sample)).v == 0


def test_an_export_passes_the_check(cluster: Cluster, connection: Connection, claim: Entity, tmp_path: Path) -> None:
    db = connection.db()
    (tmp_path / "export.json").write_bytes(db.export(claim))
    assert "100.00" in command(
        "check", tmp_path / "export.json", "--key", cluster.folder / "credentials/checkpoint.pub"
    )
    assert db.checkpoint().splitlines()[1] == str(db.bookmark.t)


def test_https_trusts_only_the_given_authority(cluster: Cluster, claim: Entity) -> None:
    urls = [url.replace("http:", "https:") for url in cluster.urls]
    files = cluster.folder / "credentials"
    trusting = cluster.connect(urls, ca_file=files / "authority.crt", crl_file=files / "authority.crl")
    assert trusting.db(sync=True).pull("[*]", claim)
    with pytest.raises(varve.UnavailableError, match="not trusted"):
        cluster.connect(urls, retry_for=3600).transact([])


def test_forked_processes_get_their_own_replies(connection: Connection) -> None:
    def echo(first: int) -> None:
        for number in range(first, first + 200):
            assert connection.query("[:find ?n . :in $ ?n]", number) == number

    children = [multiprocessing.get_context("fork").Process(target=echo, args=(1000 * i,)) for i in range(4)]
    for child in children:
        child.start()
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0] * 4


def test_a_history_may_be_larger_than_a_reply(connection: Connection) -> None:
    connection.transact([attribute("scan/pages", "string", cardinality="many")])
    scan = connection.transact([{"db/id": "scan", "scan/pages": ["cover"]}]).tempids["scan"]
    # JSON takes six bytes for each of these characters.
    pages = [str(number) + "\x01" * 1_000_000 for number in range(12)]
    for page in pages:
        connection.transact([("db/add", scan, "scan/pages", page)], timeout=60)
    assert [change.v for change in connection.history(scan, timeout=60)] == ["cover", *pages]
