#!/usr/bin/env python3
"""flood.py PROGRAMS FOLDER: keeps 1,000 commits in flight on one connection, and prints the busiest threads' time for each."""
import glob, json, os, shutil, subprocess as sp, sys, time, urllib.request
prog, d = sys.argv[1:3]
V, java = prog + "/bin/varve", os.environ["JAVA_HOME"] + "/bin/java"
sp.run([V, "up", "--dir", d, "--port", "25400", "--peers", "1"], check=True, capture_output=True)
flood = sp.Popen([java, "-Xmx2g", "-XX:+UseG1GC", "--enable-native-access=ALL-UNNAMED", "-cp", prog + "/lib/varve.jar", os.path.dirname(os.path.abspath(__file__)) + "/Flood.java", d], stderr=sp.DEVNULL)
try:
    pids = {os.path.basename(f)[:-4]: int(open(f).read().split()[0]) for f in glob.glob(d + "/run/*.pid")} | {"client": flood.pid}
    nodes = [n for n in json.load(open(d + "/cluster.json"))["nodes"] if n["role"] == "transactor"]
    def metrics():
        auth = {"Authorization": "Bearer " + open(d + "/token").read().strip()}
        each = [dict(l.split() for l in urllib.request.urlopen(urllib.request.Request(f"http://{n['http']}/metrics", headers=auth)).read().decode().splitlines() if l[0] != "#" and "{" not in l) for n in nodes]
        return {k: float(v) for k, v in max(each, key=lambda m: m["varve_active"]).items()}
    def times():
        found = {}
        for name, pid in pids.items():
            for t in glob.glob(f"/proc/{pid}/task/*"):
                try: found[name, open(t + "/comm").read().strip(), t] = int(open(t + "/schedstat").read().split()[0])
                except OSError: pass
        return found
    time.sleep(32)
    a, ma, most = times(), metrics(), 0
    for _ in range(40):
        time.sleep(0.5); most = max(most, metrics()["varve_db_novelty_bytes"])
    b, mb = times(), metrics()
    n = mb["varve_t"] - ma["varve_t"]
    us = {k: (v - a.get(k, 0)) / n / 1e3 for k, v in b.items()}
    print(f"{n / 20:.0f} tx/s; most unindexed {most / 1e6:.0f} MB; {n / (mb['varve_transactor_appends_total'] - ma['varve_transactor_appends_total']):.0f} tx an append")
    print("us/tx by process:", {p: round(sum(v for k, v in us.items() if k[0] == p)) for p in sorted(pids)})
    print("by thread:", [(k[0], k[1], round(v, 1)) for k, v in sorted(us.items(), key=lambda kv: -kv[1]) if "ForkJ" not in k[1]][:12])
finally:
    flood.kill(); sp.run([V, "down", "--dir", d], capture_output=True); shutil.rmtree(d)
