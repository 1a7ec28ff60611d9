#!/usr/bin/env python3
"""run.py PROGRAMS PORT WRITERS-OPTIONS STEP...: sends Sender's steps to a writer with those JVM options, such as -Xint for cold code."""
import os, subprocess as sp, sys, tempfile, time
prog, port, options, *steps = sys.argv[1:]
V, nodes = prog + "/bin/varve", []
with tempfile.TemporaryDirectory() as folder, open(folder + "/log", "w+") as log:
    d = folder + "/cluster"
    sp.run([V, "init", "--dir", d, "--port", port, *(f"--{r}=127.0.0.1" for r in ("storage", "transactors", "indexers", "relays"))], check=True, capture_output=True)
    def start(role, more=""):
        env = os.environ | {"VARVE_JAVA_OPTS": os.environ.get("VARVE_JAVA_OPTS", "") + " " + more}
        nodes.append(sp.Popen([V, role, "--dir", d, "--name", role + "-1"], env=env, stdout=log, stderr=log))
    try:
        start("storage")
        sp.run([V, "create", "--dir", d], check=True, capture_output=True)
        start("transactor", options), start("indexer"), start("relay")
        time.sleep(20)
        sp.run([os.environ["JAVA_HOME"] + "/bin/java", "-Xmx1g", "-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED", "-cp", prog + "/lib/varve.jar",
                os.path.dirname(os.path.abspath(__file__)) + "/Sender.java", d, *steps], stderr=sp.DEVNULL)
        log.seek(0)
        slow = [int(line.split("slowest took ")[1].split()[0]) for line in log if "slowest took" in line]
        print(f"The writer warned {len(slow)} times, of at most {max(slow, default=0)} ms")
    finally:
        for node in nodes:
            node.kill(), node.wait()
