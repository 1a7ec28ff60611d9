"""Files of numbered payments, for the checks of `varve import` and `varve transact`."""

import json
import subprocess
from pathlib import Path
from typing import Any

from varve import Cluster, attribute, cli

SCHEMA = [attribute("payment/batch", "string", index=True), attribute("payment/amount", "long")]


def payment(batch: str, amount: Any) -> list[Any]:
    return [{"payment/batch": batch, "payment/amount": amount}]


def lines(batch: str, amounts: Any) -> bytes:
    """Gives one transaction without a key for each amount, as JSON lines."""
    return "".join(json.dumps(payment(batch, amount)) + "\n" for amount in amounts).encode()


def saved(running: Cluster, batch: str) -> list[int]:
    """Gives a batch's amounts in the order in which they were saved."""
    query = "[:find ?tx ?n :in $ ?b :where [?p :payment/batch ?b] [?p :payment/amount ?n ?tx]]"
    reply = running.peers()[0].ok("query", query=query, args=[batch], sync=True, timeoutMs=50_000)
    return [amount for _, amount in sorted(reply["result"])]


def import_bytes(running: Cluster, file: Path, content: bytes, *flags: object) -> subprocess.CompletedProcess[str]:
    file.parent.mkdir(exist_ok=True)
    file.write_bytes(content)
    return cli("import", "--dir", running.folder, file, *flags, check=False)
