#!/usr/bin/env python3
"""Python's `UnavailableError` means "This call saved nothing" (docs/guide/python.md), so a job that calls again after
it pays once. The manual counts on proxies that deliver a request late or twice (docs/guide/transactions.md).

A peer and the only transactor die while a write is being logged, and the transactor stays away for longer than the
client tries. Storage is paused for a moment, only to hit that instant. The trigger is an nginx that then passes the
request to the other peer (`proxy_next_upstream error non_idempotent`). The control is the same nginx with its default.

The job does as the manual says: after `UnknownOutcomeError` it calls again with the error's key, and after
`UnavailableError` it just calls again. It uses a key that an `UnavailableError` carries, should one do so."""

import contextlib
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from client_support import connect, python_client
from host_support import scratch
from http_support import Findings, run
from payment_support import free_port, serving, tool
from storage_support import Nodes
from varve import attribute, cluster

CONFIG = """
daemon off; master_process off; pid nginx.pid; error_log nginx.log;
events {}
http {
  access_log off;
  client_body_temp_path b; proxy_temp_path p; fastcgi_temp_path f; uwsgi_temp_path u; scgi_temp_path s;
  upstream peers { server %s; server %s backup; }
  server { listen 127.0.0.1:%d; location / { proxy_pass http://peers; %s } }
}
"""
RETRY = "proxy_next_upstream error non_idempotent;"
PAID_AT = "[:find [?t ...] :in $ ?cents :where [_ :payment/cents ?cents ?tx] [(tx->t ?tx) ?t]]"


@contextlib.contextmanager
def nginx(folder: Path, urls: list[str], retry: str) -> Iterator[str]:
    port = free_port()
    (folder / "nginx.conf").write_text(CONFIG % (*(urlsplit(url).netloc for url in urls), port, retry))
    with serving([tool("nginx"), "-e", "nginx.log", "-p", folder, "-c", "nginx.conf"], port):
        yield f"http://127.0.0.1:{port}"


def check() -> None:
    found = Findings()
    client = python_client()
    with scratch() as folder, cluster("--peers", 2, "--transactors", 1, "--storage", 1) as running:
        direct = connect(client, running)
        direct.transact([attribute("payment/cents", "long")])
        for judge, cents, retry in ((found.control, 100, ""), (found.expect, 200, RETRY)):
            with (
                Nodes(running) as nodes,
                nginx(folder, [nodes.known[f"peer-{n}"]["url"] for n in (1, 2)], retry) as url,
            ):
                job = client.connect(url, token=(running.folder / "token").read_text())
                job.transact([{"payment/cents": 0}])
                payment, key = [{"payment/cents": cents}], None
                nodes.pause("storage-1")
                with ThreadPoolExecutor(1) as thread:
                    call = thread.submit(job.transact, payment)
                    time.sleep(0.25)
                    nodes.pause("peer-1")
                    nodes.pause("transactor-1")
                    nodes.resume("storage-1")
                    time.sleep(0.25)
                    nodes.kill("transactor-1")
                    nodes.kill("peer-1")
                    error = call.exception()
                print(f"       the job heard {type(error).__name__}: {error}")
                nodes.start("transactor-1", "peer-1")
                ts = direct.db(sync=True).query(PAID_AT, cents)
                found.control(error is not None and len(ts) == 1, "the call failed, and its payment is saved", ts)
                job.transact(payment, key=getattr(error, "key", key))
                ts = direct.db(sync=True).query(PAID_AT, cents)
                what = "a proxy that retries" if retry else "a proxy that does not retry"
                judge(len(ts) == 1, f"behind {what}, the job pays once", f"the payment is in transactions {ts}")
    found.finish()


if __name__ == "__main__":
    run(check)
