"""A restored database is used only once the program names it."""

from decimal import Decimal
from pathlib import Path

import pytest

import varve
from cluster import PORT, Cluster, command
from proxy import Proxy
from varve import Entity

RESERVES = "[:find ?reserve :where [_ :claim/reserve ?reserve]]"
LATER_RESERVES = "[:find ?reserve :in $ $later :where [$later _ :claim/reserve ?reserve]]"


def test_a_restored_database_is_never_adopted(cluster: Cluster, proxy: Proxy, claim: Entity, tmp_path: Path) -> None:
    running = cluster.connect(proxy.url)
    kept = running.transact([("db/add", claim, "claim/reserve", Decimal("1.00"))])
    cluster.run("backup", "--to", tmp_path / "backup")
    lost = running.transact([("db/add", claim, "claim/reserve", Decimal("2.00"))])
    port = str(int(PORT) and int(PORT) + 100)
    command("restore", "--from", tmp_path / "backup", "--dir", tmp_path / "restored", "--port", port)

    with Cluster(tmp_path / "restored") as restored:
        named = restored.connect(database=restored.status()["db"])
        while named.transact([("db/add", claim, "claim/reserve", Decimal("3.00"))]).t <= lost.t:
            pass
        assert named.db(at_least=kept.bookmark).pull(["claim/reserve"], claim) == {"claim/reserve": 3}
        with pytest.raises(varve.LostHistoryError):
            named.as_of(lost.bookmark).pull("[*]", claim)
        with pytest.raises(varve.LostHistoryError):
            named.db(at_least=lost.bookmark)
        with pytest.raises(varve.LostHistoryError):
            next(named.log(lost.bookmark))
        with pytest.raises(varve.LostHistoryError):
            named.transact([("db/unchangedSince", claim, lost.bookmark)])

        behind = [cluster]
        moved = varve.connect(proxy.url, token=lambda: behind[0].token)
        moved.db()
        behind[0], proxy.peer = restored, restored.urls[0]
        for unnamed in [moved, restored.connect(), restored.connect(database=kept.bookmark.database)]:
            past = unnamed.as_of(kept.instant)
            own = [past.bookmark, past.page(RESERVES, limit=1).bookmark, next(past.log(kept.t)).bookmark]
            assert {bookmark.database for bookmark in own} == {kept.bookmark.database}
            for bookmark in [*own, named.as_of(kept.instant).bookmark]:
                assert unnamed.as_of(bookmark).pull(["claim/reserve"], claim) == {"claim/reserve": 1}
                with pytest.raises(varve.LostHistoryError):
                    unnamed.as_of(bookmark).query(LATER_RESERVES, {"asOf": lost.t})
            with pytest.raises(varve.LostHistoryError):
                unnamed.as_of(named.db().bookmark).pull("[*]", claim)
            assert unnamed.as_of(kept.instant).pull(["claim/reserve"], claim) == {"claim/reserve": 1}
            with pytest.raises(varve.LostHistoryError):
                unnamed.db(at_least=unnamed.as_of(kept.instant).bookmark)
            with pytest.raises(varve.LostHistoryError):
                unnamed.pull("[*]", claim)
            with pytest.raises(varve.LostHistoryError):
                unnamed.transact([])
