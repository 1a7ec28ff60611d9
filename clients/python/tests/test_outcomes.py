"""Fails a write at each of its steps, in each way. What the caller is told must agree with the database."""

import itertools
from collections.abc import Callable, Iterable
from decimal import Decimal
from typing import Any

import pytest

import varve
from cluster import Cluster
from proxy import Deliver, Fault, Proxy, lose_reply
from varve import Connection, Entity


def answer(status: int, body: bytes = b"<html>") -> bytes:
    return b"HTTP/1.0 %d Other\r\n\r\n%b" % (status, body)


def error(status: int, code: bytes) -> bytes:
    return answer(status, b'{"error": {"code": %b, "message": "no route"}}' % code)


FOREIGN = [
    b"",
    b"SSH-2.0\r\n",
    *(answer(status) for status in (200, 202, 302, 400, 401, 403, 404, 409, 413, 429, 502, 503)),
    answer(200, b'{"db": {"#uuid": "damaged"}}'),
    answer(200, b'{"db": {"#uuid": "d39a2c87-5167-43c0-9dc2-9c44fd58d85e"}}'),
    answer(400, b'{"error": {"#bigdec": "damaged"}}'),
    answer(400, b'{"error": {"#date": "damaged"}}'),
    error(404, b"404"),
    error(404, b'"NotFound"'),
    error(404, b'"invalid"'),
    error(502, b'"invalid"'),
    error(502, b'"unavailable"'),
    error(504, b'"timeout"'),
]
STEPS = ["first copy", "inquiry", "next attempt"]


def note(claim: Entity) -> list[object]:
    return [{"db/id": claim, "claim/notes": [{"note/body": "Called"}]}]


def notes(connection: Connection, claim: Entity) -> int:
    return len(list(connection.db(sync=True).history(claim, "claim/notes")))


def replace_with(reply: bytes, delivers: bool) -> Fault:
    def fault(deliver: Deliver) -> bytes:
        if delivers:
            deliver()
        return reply

    return fault


def pass_on(deliver: Deliver) -> bytes:
    return deliver()


def refused_key(connection: Connection, claim: Entity) -> str:
    """A write with this key takes all three steps."""
    with pytest.raises(varve.ConflictError):
        connection.transact([("db/cas", claim, "claim/reserve", Decimal(1), Decimal(2))], key=str(claim))
    return str(claim)


def check_outcome(failing: Connection, sound: Connection, claim: Entity, key: str | None) -> None:
    try:
        failing.transact(note(claim), key=key)
    except varve.UnknownOutcomeError as unknown:
        sound.transact(note(claim), key=unknown.key)
    except (varve.UnavailableError, varve.UnauthorizedError):
        sound.transact(note(claim))
    assert notes(sound, claim) == 1


@pytest.mark.parametrize("reply", FOREIGN)
@pytest.mark.parametrize("delivers", [False, True])
@pytest.mark.parametrize("step", [None, *STEPS])
def test_a_foreign_reply_is_no_verdict(
    cluster: Cluster,
    connection: Connection,
    proxy: Proxy,
    claim: Entity,
    step: str | None,
    delivers: bool,
    reply: bytes,
) -> None:
    proxy.faults += [pass_on] * STEPS.index(step or STEPS[0]) + [replace_with(reply, delivers)] * 3
    key = step and refused_key(connection, claim)
    check_outcome(cluster.connect(proxy.url, retry_for=0), connection, claim, key)


def test_an_unanswered_inquiry_gives_the_key(
    cluster: Cluster, connection: Connection, proxy: Proxy, claim: Entity
) -> None:
    key = refused_key(connection, claim)
    proxy.faults += [pass_on] + [replace_with(error(504, b'"unknown-outcome"'), False)] * 3
    with pytest.raises(varve.UnknownOutcomeError) as raised:
        cluster.connect(proxy.url, retry_for=0).transact(note(claim), key=key)
    assert raised.value.key == key


def provider_is_down() -> str:
    raise ConnectionRefusedError("the provider is down")


@pytest.mark.parametrize("failure", [provider_is_down, lambda: 1 / 0, lambda: None, lambda: "a\nb", lambda: "€"])
@pytest.mark.parametrize("reply_is_lost", [False, True])
@pytest.mark.parametrize("step", [None, *STEPS])
def test_a_failing_token_function_hides_no_write(
    cluster: Cluster,
    connection: Connection,
    proxy: Proxy,
    claim: Entity,
    step: str | None,
    reply_is_lost: bool,
    failure: Callable[[], Any],
) -> None:
    proxy.faults += [pass_on] * STEPS.index(step or STEPS[0]) + [lose_reply] * reply_is_lost
    failing = cluster.connect(proxy.url, token=lambda: cluster.token if proxy.faults else failure(), retry_for=0.1)
    check_outcome(failing, connection, claim, step and refused_key(connection, claim))


def test_a_token_function_is_asked_again(cluster: Cluster, connection: Connection, claim: Entity) -> None:
    calls = itertools.count()
    cluster.connect(token=lambda: cluster.token if next(calls) > 2 else provider_is_down()).transact(note(claim))
    assert notes(connection, claim) == 1
    with pytest.raises(varve.UnavailableError, match="the provider is down"):
        cluster.connect(token=provider_is_down, retry_for=0).db()


def test_an_interrupted_write_gives_its_key(cluster: Cluster, proxy: Proxy, claim: Entity) -> None:
    def token() -> str:
        if proxy.requests:
            raise KeyboardInterrupt
        return cluster.token

    proxy.faults.append(lose_reply)
    with pytest.raises(KeyboardInterrupt, match="may have been saved, so send it again with key="):
        cluster.connect(proxy.url, token=token).transact(note(claim))


@pytest.mark.parametrize("reply", [answer(302), answer(404), error(404, b"404"), error(404, b'"invalid"')])
def test_a_read_goes_on_after_a_foreign_reply(cluster: Cluster, proxy: Proxy, reply: bytes) -> None:
    proxy.faults.append(replace_with(reply, False))
    cluster.connect(proxy.url).db()
    assert proxy.requests == 2


@pytest.mark.parametrize("once", [iter, lambda items: (item for item in items)])
@pytest.mark.parametrize("nested", [False, True])
def test_a_used_iterator_is_not_sent_as_empty(
    cluster: Cluster, proxy: Proxy, claim: Entity, nested: bool, once: Callable[[list[Any]], Iterable[object]]
) -> None:
    connection = cluster.connect(proxy.url, retry_for=0)
    data = [{"db/id": claim, "claim/notes": once([{"note/body": "Called"}])}] if nested else once(note(claim))
    proxy.faults.append(proxy.hold)
    with pytest.raises(varve.UnknownOutcomeError) as caught:
        connection.transact(data)
    with pytest.raises(ValueError, match="used up"):
        connection.transact(data, key=caught.value.key)
    cluster.connect().transact(once(note(claim)), key=caught.value.key)
    assert notes(cluster.connect(), claim) == 1


def test_a_new_generator_may_be_empty(connection: Connection, claim: Entity) -> None:
    connection.transact([{"db/id": claim, "claim/reserve": 1, "claim/notes": (letter for letter in "")}])
    assert connection.pull(["claim/reserve", "claim/notes"], claim) == {"claim/reserve": 1}


@pytest.fixture(scope="module")
def reader(cluster: Cluster) -> str:
    return cluster.run("token", "add", "demoted", "--role", "read")


@pytest.mark.parametrize("step", [None, *STEPS])
def test_a_resend_without_the_role_settles_nothing(
    cluster: Cluster, connection: Connection, proxy: Proxy, claim: Entity, reader: str, step: str | None
) -> None:
    key = refused_key(connection, claim) if step else str(claim)
    proxy.faults += [pass_on] * (2 if step else 0) + [proxy.hold]
    with pytest.raises(varve.UnknownOutcomeError):
        cluster.connect(proxy.url, retry_for=0).transact(note(claim), key=key)
    tokens = iter([cluster.token] * STEPS.index(step or STEPS[0]))
    with pytest.raises(varve.UnknownOutcomeError) as raised:
        cluster.connect(token=lambda: next(tokens, reader)).transact(note(claim), key=key)
    assert isinstance(raised.value.__cause__, varve.ForbiddenError)
    proxy.held[0]()
    connection.transact(note(claim), key=raised.value.key)
    assert notes(connection, claim) == 1
    with pytest.raises(varve.ForbiddenError):
        cluster.connect(token=reader).transact(note(claim))
