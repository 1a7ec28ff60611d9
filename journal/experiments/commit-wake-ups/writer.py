"""writer.py RUN-ARGUMENTS: prints each kind of node's processor time for a commit, in the timed seconds."""
import glob, os, re, subprocess, sys, time
args = sys.argv[1:]; option = lambda name: args[len(args) - args[::-1].index(name)]
plan = option("--dir") + "/results/plan.json"
if os.path.exists(plan): os.remove(plan)
run = subprocess.Popen(["bin/bench", *args], stdout=open(option("--dir") + ".out", "w"), stderr=subprocess.STDOUT)
while not os.path.exists(plan) and run.poll() is None: time.sleep(0.2)
time.sleep(0.3)
begins = int(re.search(r'"start\w*"\s*:\s*(\d+)', open(plan).read())[1]) / 1e6 + int(option("--warmup"))
time.sleep(max(0, begins - time.time()))
pids = {}
for children in glob.glob(f"/proc/{run.pid}/task/*/children"):
    for pid in open(children).read().split():
        if m := re.search(r"--(?:name=([\w-]+)|index=([01])\0)", open(f"/proc/{pid}/cmdline").read()): pids[m[1] or "peer-" + m[2]] = int(pid)
def cpu():
    jit = lambda p: sum(int(open(t + "/schedstat").read().split()[0]) / 1e9 for t in glob.glob(f"/proc/{p}/task/*") if os.path.exists(t) and re.match("C[12] ", open(t + "/comm").read()))
    return {n: (time.clock_gettime(~p << 3 | 2), jit(p) if n[0] == "t" else 0) for n, p in sorted(pids.items()) if n[0] in "tp" or n == "storage-1"}
a = cpu(); s = int(option("--seconds")) - 1; time.sleep(s); b = cpu(); run.wait(); n = s * int(option("--writes")) / 1e6
print(option("--dir"), *(f"{k} {(b[k][0]-a[k][0])/n:.0f}({(b[k][1]-a[k][1])/n:.0f})" for k in a), "rc", run.returncode, re.findall(r"commit [\d./]+$", open(option("--dir") + ".out").read(), re.M))
