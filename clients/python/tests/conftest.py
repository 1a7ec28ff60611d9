from collections.abc import Iterator
from decimal import Decimal
from uuid import uuid4

import pytest

import varve
from cluster import Cluster, attribute
from proxy import Proxy

SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/reserve", "bigdec"),
    attribute("claim/notes", "ref", cardinality="many", isComponent=True),
    attribute("note/body", "string"),
]


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("cluster") / "claims") as running:
        running.connect().transact(SCHEMA)
        yield running


@pytest.fixture
def connection(cluster: Cluster) -> Iterator[varve.Connection]:
    with cluster.connect() as opened:
        opened.db(sync=True)
        yield opened


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[Proxy]:
    with Proxy(cluster.urls[0]) as running:
        yield running
        running.shutdown()


@pytest.fixture
def claim(connection: varve.Connection) -> varve.Entity:
    """A new claim with a reserve of 100.00."""
    number = str(uuid4())
    connection.transact([{"claim/number": number, "claim/reserve": Decimal("100.00")}])
    return ("claim/number", number)
