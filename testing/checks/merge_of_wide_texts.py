#!/usr/bin/env python3
"""C316: small indexers survive an import of 12 indexed texts of 4 million CJK characters. With "ascii", the control."""

import json
import os
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

from http_support import run
from varve import Cluster, attribute, cli, finish, give_up


def check() -> None:
    # A flush has a worker for each core.
    os.environ["VARVE_JAVA_OPTS"] = os.environ.get("VARVE_JAVA_OPTS", "") + " -XX:MaxRAM=2g -XX:ActiveProcessorCount=8"
    folder = Path(tempfile.mkdtemp(prefix="varve-merge-"))

    def look() -> bool:
        ended = [log.stem for log in folder.glob("logs/indexer-*.log") if "OutOfMemoryError" in log.read_text()]
        status = json.loads(cli("status", "--dir", folder, "--json", check=False).stdout)
        if ended:
            finish(False, f"{ended} ran out of heap, at t = {status['t']} with {status['indexedT']} indexed")
        return status["t"] == status["indexedT"] and status.get("factsToMerge") == 0

    try:
        flags = "--storage 1 --transactors 1 --peers 1 --index-after 1 --importing".split()
        cli("up", "--dir", folder, "--port", 0, *flags)
        peer = Cluster(folder).peers()[0]
        peer.ok("transact", data=[attribute("doc/text", "string", index=True)], timeoutMs=50_000)
        letters = range(97, 123) if "ascii" in sys.argv else range(0x4E00, 0x9000)
        text = "".join(map(chr, random.choices(letters, k=4_000_000)))
        for i in range(12):
            body = {"timeoutMs": 40_000, "data": [{"doc/text": text[i * 50021 :] + text[: i * 50021]}]}
            peer.connection.request("POST", "/v1/transact", json.dumps(body, ensure_ascii=False).encode(), peer.headers)
            reply = peer.connection.getresponse()
            content = reply.read()
            if reply.status != 200:
                look()
                give_up(f"a write failed: {content[:150]}")
            time.sleep(1.5)
        look()
        cli("import", "--dir", folder, "--finish", check=False)
        for _ in range(20):
            time.sleep(5)
            if look():
                finish(True, "all is indexed and merged")
        give_up("the merges did not finish")
    finally:
        cli("down", "--dir", folder, check=False)
        shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    run(check)
