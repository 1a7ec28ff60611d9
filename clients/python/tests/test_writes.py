"""A write is saved once or not at all, and the caller is told which."""

import time
from decimal import Decimal
from functools import partial

import pytest

import varve
from cluster import Cluster
from proxy import Deliver, Proxy, lose_reply
from varve import Connection, Entity


def note(claim: Entity) -> list[object]:
    return [{"db/id": claim, "claim/notes": [{"note/body": "Called"}]}]


def swap(claim: Entity, old: str, new: str) -> list[object]:
    return [("db/cas", claim, "claim/reserve", Decimal(old), Decimal(new))]


def notes(connection: Connection, claim: Entity) -> int:
    return len(list(connection.db(sync=True).history(claim, "claim/notes")))


def test_lost_replies_and_late_copies_save_once(cluster: Cluster, proxy: Proxy, claim: Entity) -> None:
    connection = cluster.connect(proxy.url)
    proxy.faults += [proxy.hold, lose_reply, lose_reply]
    connection.transact(note(claim))
    proxy.held[0]()
    assert (proxy.requests, notes(connection, claim)) == (4, 1)


def test_a_copy_cannot_commit_after_a_refusal(cluster: Cluster, proxy: Proxy, claim: Entity) -> None:
    connection = cluster.connect(proxy.url)
    proxy.faults.append(proxy.hold)
    with pytest.raises(varve.ConflictError):
        connection.transact(swap(claim, "5.00", "6.00"))
    connection.transact(swap(claim, "100.00", "5.00"))
    assert proxy.held[0]().startswith(b"HTTP/1.0 409")


def test_a_refusal_whose_reply_is_lost_is_explained(cluster: Cluster, proxy: Proxy, claim: Entity) -> None:
    proxy.faults.append(lose_reply)
    with pytest.raises(varve.ConflictError) as caught:
        cluster.connect(proxy.url).transact(swap(claim, "5.00", "6.00"))
    assert (caught.value.reason, caught.value.actual) == ("cas", Decimal("100.00"))


def test_one_whose_cause_has_gone_is_saved_once(
    cluster: Cluster, connection: Connection, proxy: Proxy, claim: Entity
) -> None:
    def refuse_unheard(deliver: Deliver) -> bytes:
        proxy.held.append(deliver)
        deliver()
        connection.transact(swap(claim, "100.00", "5.00"))
        return b""

    proxy.faults.append(refuse_unheard)
    cluster.connect(proxy.url).transact(swap(claim, "5.00", "6.00") + note(claim))
    connection.transact(swap(claim, "6.00", "5.00"))
    proxy.held[0]()
    assert notes(connection, claim) == 1


def test_sending_anew_ends_though_every_request_is_doubled(cluster: Cluster, proxy: Proxy, claim: Entity) -> None:
    proxy.faults += [lambda deliver: deliver() and deliver()] * 100
    with pytest.raises(varve.ConflictError) as caught:
        cluster.connect(proxy.url).transact(swap(claim, "5.00", "6.00"))
    assert (caught.value.reason, proxy.requests) == ("refused-before", 12)


def test_an_unsettled_write_gives_its_key(cluster: Cluster, proxy: Proxy, claim: Entity) -> None:
    connection = cluster.connect(proxy.url, retry_for=0)
    proxy.faults.append(lose_reply)
    with pytest.raises(varve.UnknownOutcomeError) as caught:
        connection.transact(note(claim))
    connection.transact(note(claim), key=caught.value.key)
    assert notes(connection, claim) == 1


@pytest.mark.parametrize("proxy_resends", [False, True])
def test_an_outage_after_a_lost_reply_settles_nothing(
    cluster: Cluster, connection: Connection, proxy: Proxy, claim: Entity, proxy_resends: bool
) -> None:
    def refuse(_: Deliver) -> bytes:
        return b'HTTP/1.0 503 No\r\n\r\n{"error": {"code": "unavailable", "message": "no writer"}}'

    def save_and_refuse(deliver: Deliver) -> bytes:
        deliver()
        return refuse(deliver)

    proxy.faults += [save_and_refuse if proxy_resends else lose_reply, *[refuse] * 100]
    with pytest.raises(varve.UnknownOutcomeError) as caught:
        cluster.connect(proxy.url, retry_for=0.2).transact(note(claim))
    connection.transact(note(claim), key=caught.value.key)
    assert notes(connection, claim) == 1


def test_every_failure_of_a_write_has_its_key(cluster: Cluster, connection: Connection, claim: Entity) -> None:
    for failing, data in [(connection, swap(claim, "5.00", "6.00")), (cluster.connect(token=str), note(claim))]:
        with pytest.raises(varve.VarveError) as caught:
            failing.transact(data)
        assert caught.value.key
        assert connection.transact([], key=caught.value.key).key == caught.value.key


@pytest.mark.parametrize(("earlier_refusals", "held_step"), [(0, 0), (2, 0), (2, 1), (2, 2)])
@pytest.mark.parametrize("reply_is_held", [False, True])
def test_a_call_that_is_held_up_ends_at_another_calls_conflict(
    cluster: Cluster,
    connection: Connection,
    proxy: Proxy,
    claim: Entity,
    earlier_refusals: int,
    held_step: int,
    reply_is_held: bool,
) -> None:
    key, payment = f"pay {claim}", swap(claim, "5.00", "6.00")

    def refuse() -> None:
        with pytest.raises(varve.ConflictError):
            connection.transact(payment, key=key)

    def overtake(deliver: Deliver) -> bytes:
        reply = deliver() if reply_is_held else None
        refuse()
        connection.transact(swap(claim, "100.00", "5.00"))
        return reply or deliver()

    for _ in range(earlier_refusals):
        refuse()
    time.sleep(0.5)
    proxy.faults += [*[lambda deliver: deliver()] * held_step, overtake]
    with pytest.raises((varve.ConflictError, varve.UnavailableError)):
        cluster.connect(proxy.url, timeout=60).transact(payment, key=key)
    assert connection.db(sync=True).pull(["claim/reserve"], claim) == {"claim/reserve": Decimal("5.00")}
    connection.transact(payment, key=key)


def test_a_call_on_a_suspended_machine_ends_at_another_calls_conflict(
    cluster: Cluster, connection: Connection, proxy: Proxy, claim: Entity, monkeypatch: pytest.MonkeyPatch
) -> None:
    key, payment = f"pay {claim}", swap(claim, "5.00", "6.00")
    monotonic = time.monotonic

    def suspend(deliver: Deliver) -> bytes:
        began = monotonic()
        with pytest.raises(varve.ConflictError):
            connection.transact(payment, key=key)
        connection.transact(swap(claim, "100.00", "5.00"))
        time.sleep(1)
        slept = monotonic() - began
        monkeypatch.setattr(time, "monotonic", lambda: monotonic() - slept)
        return deliver()

    proxy.faults.append(suspend)
    with pytest.raises((varve.ConflictError, varve.UnavailableError)):
        cluster.connect(proxy.url, timeout=60).transact(payment, key=key)
    assert connection.db(sync=True).pull(["claim/reserve"], claim) == {"claim/reserve": Decimal("5.00")}


def test_a_refused_key_is_sent_anew_though_one_peer_cannot_date_refusals(
    cluster: Cluster, connection: Connection, proxy: Proxy, claim: Entity
) -> None:
    key, payment = f"pay {claim}", swap(claim, "5.00", "6.00")
    with pytest.raises(varve.ConflictError):
        connection.transact(payment, key=key)
    connection.transact(swap(claim, "100.00", "5.00"))
    time.sleep(0.5)
    undated = [lambda deliver: deliver().replace(b"AgeMicros", b"Unknown")] * 30
    with Proxy(cluster.urls[0]) as other:
        # Whichever peer is asked first is the earlier release's.
        def be_earlier(earlier: Proxy, later: Proxy, deliver: Deliver) -> bytes:
            earlier.faults += undated
            later.faults.clear()
            return deliver()

        proxy.faults.append(partial(be_earlier, proxy, other))
        other.faults.append(partial(be_earlier, other, proxy))
        cluster.connect([proxy.url, other.url]).transact(payment, key=key)
    assert connection.db(sync=True).pull(["claim/reserve"], claim) == {"claim/reserve": Decimal("6.00")}


def test_a_token_refused_after_a_lost_reply_settles_nothing(cluster: Cluster, proxy: Proxy, claim: Entity) -> None:
    connection = cluster.connect(proxy.url, token=lambda: "expired" if proxy.requests else cluster.token)
    proxy.faults.append(lose_reply)
    with pytest.raises(varve.UnknownOutcomeError):
        connection.transact(note(claim))
    with pytest.raises(varve.UnauthorizedError):
        connection.transact(note(claim), key="never sent")


def test_a_refused_key_gets_a_fresh_verdict_each_time(connection: Connection, claim: Entity) -> None:
    key = f"swap {claim}"
    for held, following in [("100.00", "3.00"), ("3.00", "4.00"), ("4.00", "5.00")]:
        with pytest.raises(varve.ConflictError) as caught:
            connection.transact(swap(claim, "5.00", "6.00"), key=key)
        assert caught.value.actual == Decimal(held)
        connection.transact(swap(claim, held, following))
    saved = connection.transact(swap(claim, "5.00", "6.00"), key=key)
    assert connection.transact(swap(claim, "5.00", "6.00"), key=key) == saved
    with pytest.raises(varve.ConflictError) as caught:
        connection.transact(note(claim), key=key)
    assert caught.value.reason == "key-reused"


def test_a_corrected_transaction_keeps_its_key(connection: Connection, claim: Entity) -> None:
    with pytest.raises(varve.InvalidError, match="12,50"):
        connection.transact([("db/add", claim, "claim/reserve", "12,50")], key=f"fix {claim}")
    connection.transact([("db/add", claim, "claim/reserve", "12.50")], key=f"fix {claim}")
    assert connection.pull(["claim/reserve"], claim) == {"claim/reserve": Decimal("12.50")}


def test_too_large_a_request_is_refused(connection: Connection) -> None:
    with pytest.raises(varve.TooLargeError):
        connection.transact([{"note/body": "x" * 2**20}] * 80)


def test_a_bookmark_guards_an_edit(connection: Connection, claim: Entity) -> None:
    edit = [("db/unchangedSince", claim, connection.db().bookmark), *note(claim)]
    connection.transact(edit)
    with pytest.raises(varve.ConflictError) as caught:
        connection.transact(edit)
    assert caught.value.reason == "changed"
