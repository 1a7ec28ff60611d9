#!/usr/bin/env python3
"""`PeerConfig.withConnectTimeout` "sets how long connecting waits for storage". So with 2 s, `Varve.connect` ends
within a few seconds, whatever the cluster does.

The trigger is nodes that are silent, as behind a cut: here they are paused. The control has them killed."""

from host_support import scratch
from http_support import Findings, run
from payment_support import PROGRAMS, application, compiled
from storage_support import Nodes
from varve import cluster

LIMIT_S, GRACE_S = 2, 3


def check() -> None:
    found = Findings()
    with scratch() as folder, cluster("--peers", 1, "--transactors", 1) as running, Nodes(running) as nodes:
        class_path = compiled(PROGRAMS / "ConnectWithin.java", folder)
        with application(class_path, "ConnectWithin", running.folder) as app:
            app.tell("60")
            found.control(app.hear().startswith("connected"), "it connects to a sound cluster")
            for judge, fault in ((found.expect, nodes.pause), (found.control, nodes.kill)):
                for name in nodes.known:
                    fault(name)
                app.tell(str(LIMIT_S))
                outcome, seconds = app.hear().split()
                what = f"after a {fault.__name__} of every node, connecting keeps its limit of {LIMIT_S} s"
                judge(float(seconds) < LIMIT_S + GRACE_S, what, f"{outcome} after {float(seconds):.1f} s")
    found.finish()


if __name__ == "__main__":
    run(check)
