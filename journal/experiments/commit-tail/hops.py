#!/usr/bin/env python3
"""hops.py SAVED VARIANTS RUN-ARGUMENTS: runs the benchmark on a traced build while switches take turns, and joins the traces into hops.

VARIANTS is like base,flight=1,kstep=256+krest=2. The figures add up over the runs that share the file SAVED.
"""
import collections, ctypes, glob, mmap, os, pickle, re, shutil, struct, subprocess, sys, time
from contextlib import suppress
import numpy as np

saved, variants, args = sys.argv[1], sys.argv[2].split(","), sys.argv[3:]
option = lambda name: args[len(args) - args[::-1].index(name)]
KNOBS = "trace flight pace play nosync kstep krest pstep gap hold".split()
BACKGROUND = {"jit": "C2 Comp", "c1_": "C1 Comp", "gc": "ZWorker", "tasks": ".*-(wa|seg|relay-s|db-sw|worker)"}
BRIEF = re.compile(r"relay-.-follo|(storage|transactor)-.-(ne|lo|ap|co)")
TURN, sliced = 0.3, False
shm = f"/dev/shm/hops-{os.getpid()}"
os.mkdir(shm)
with open(shm + "/knobs", "wb") as f:
    f.write(bytes(4096))
knobs = mmap.mmap(os.open(shm + "/knobs", os.O_RDWR), 4096)
def turn_to(v, trace=1):
    on = dict(w.split("=") for w in v.split("+") if "=" in w) | {"trace": trace}
    knobs[: 4 * len(KNOBS)] = struct.pack(f"{len(KNOBS)}i", *(int(on.get(k, 0)) for k in KNOBS))
turn_to(variants[0], 0)
plan = option("--dir") + "/results/plan.json"
with suppress(OSError):
    os.remove(plan)
run = subprocess.Popen(["bin/bench", "run", *args], stdout=open(saved + ".out", "w"), stderr=subprocess.STDOUT,
                       env=os.environ | {"VARVE_JAVA_OPTS": os.environ.get("VARVE_JAVA_OPTS", "") + " -Dknobs=" + shm})
while not os.path.exists(plan) and run.poll() is None:
    time.sleep(0.2)
time.sleep(0.3)
begins = int(re.search(r'"start\w*"\s*:\s*(\d+)', open(plan).read())[1]) / 1e6 + int(option("--warmup"))
time.sleep(max(0, begins - time.time() - 1))
pids = {}
for children in glob.glob(f"/proc/{run.pid}/task/*/children"):
    for pid in open(children).read().split():
        if m := re.search(r"--(?:name=([\w-]+)|index=([01])\0)", open(f"/proc/{pid}/cmdline").read()):
            pids[m[1] or "writing-" + m[2]] = int(pid)
os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
def threads():
    for name, pid in pids.items():
        for tid in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                yield name, int(tid), open(f"/proc/{pid}/task/{tid}/comm").read().strip()
def thread_times():
    found = {}
    for name, tid, comm in threads():
        with suppress(OSError):
            found[tid, name[:2] + name[-1] * name.startswith("tr"), re.sub(r"^\w+-\d-|[#-]?\d+$", "", comm)[:9]] = np.array(open(f"/proc/{pids[name]}/task/{tid}/schedstat").read().split(), float)
    return found
cpu = lambda: np.array([time.clock_gettime(~p << 3 | 2) for p in pids.values()])
device = os.stat(option("--dir")).st_dev
def written():
    freed = 0
    with suppress(OSError):
        freed = int(open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read().split()[13]) * 512
    return [time.monotonic_ns(), *(int(open(f"/proc/{p}/io").read().split()[11]) for n, p in pids.items()), freed]
turns, samples, first = [], [], thread_times()
time.sleep(max(0, begins - time.time()))
while time.time() < begins + int(option("--seconds")) - 1:
    for v in np.random.permutation(variants):
        if time.time() > begins + int(option("--seconds")) - 1:
            break
        for name, tid, comm in threads():
            for kind, its in BACKGROUND.items():
                if not name.startswith(("writing", "indexer")) and re.match(its, comm):
                    with suppress(OSError):
                        os.setpriority(os.PRIO_PROCESS, tid, 19 if "nice" in v else int((re.findall(kind + r"(\d+)", v) or [0])[0]))
        if sliced != ("slice" in v):
            sliced = not sliced
            for name, tid, comm in threads():
                if not name.startswith(("writing", "indexer")) and BRIEF.match(comm):
                    ctypes.CDLL(None).syscall(314, tid, struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, 100_000 * sliced, 0, 0), 0)
        turn_to(v)
        since, before = time.monotonic_ns(), cpu()
        while time.monotonic_ns() - since < TURN * 1e9:
            samples.append(written())
            time.sleep(0.005)
        turns.append((str(v), since + 20e6, time.monotonic_ns(), (cpu() - before) / (time.monotonic_ns() - since) * 1e9))
last = thread_times()
turn_to(variants[0], 0)
run.wait()

def load(name):
    with suppress(OSError):
        a = np.fromfile(f"{shm}/trace.{pids[name]}", np.int64).reshape(-1, 3)
        return a[a[:, 0] > 0]
    return np.zeros((0, 3), np.int64)
def at(trace, stage, ts):
    """When a stage first had each transaction."""
    a = trace[trace[:, 0] == stage]
    t, where = np.unique(a[:, 1], return_index=True)
    return a[where, 2][np.minimum(np.searchsorted(t, ts), len(t) - 1)]
named = lambda prefix: [load(n) for n in sorted(pids) if n.startswith(prefix)]
P, W = np.concatenate(named("writing")), max(named("transactor"), key=len)
ts = np.sort(P[P[:, 0] == 1][:, 1])[300:-300]
members = np.array([[at(s, k, ts) for k in (5, 6, 7)] for s in named("storage")])
second = members[np.argsort(members[:, 2], 0)[1], :, np.arange(len(ts))].T
x = np.array([at(P, 1, ts), at(W, 2, ts), at(W, 3, ts), at(W, 4, ts), *second, at(W, 8, ts), at(W, 9, ts), at(P, 10, ts), at(P, 11, ts)])
print("to each member, p50/p99/p99.9 ms:", *("/".join("%.2f" % (v / 1e6) for v in np.percentile(m[0] - x[3], [50, 99, 99.9])) for m in members))
relays = [r for r in named("relay") if len(r)]
lag = np.array([[at(r, k, ts) - x[-1] for k in (12, 13)] for r in relays])
waits = np.concatenate([r[r[:, 0] == 14] for r in relays])
shutil.rmtree(shm)
samples = np.array(samples, float)
kinds = ["st", "tr", "re", "fr"]
wrote = np.array([sum(np.interp(x[-1] + 5e6, samples[:, 0], samples[:, 1 + i]) - np.interp(x[0] - 10e6, samples[:, 0], samples[:, 1 + i])
                      for i, n in enumerate([*pids, "freed"]) if n[:2] == k) for k in kinds])
G = pickle.load(open(saved, "rb")) if os.path.exists(saved) else collections.defaultdict(list)
writer = list(pids).index(max((n for n in pids if n[:2] == "tr"), key=lambda n: last and sum(v[2] for k, v in last.items() if k[1] == "tr" + n[-1])))
for v, since, until, used in turns:
    within = (x[0] > since) & (x[-1] < until + 100e6) & (x[0] < until)
    of = lambda k: sum(u for u, n in zip(used, pids) if n[:2] == k)
    G[v].append((np.diff(x[:, within], axis=0).T / 1e3, lag[:, 1, within].ravel() / 1e3, waits[(waits[:, 2] > since) & (waits[:, 2] < until), 1] / 1e3,
                 [used[writer], of("tr") - used[writer], of("st"), of("re"), of("wr")], wrote[:, within].T, until - since))
pickle.dump(G, open(saved, "wb"))
q = lambda a, *ps: "/".join("%.1f" % (np.percentile(a, p) / 1e3) for p in ps) if len(a) else "-"
row = lambda a: " ".join("%.0f" % (h / 10) for h in a)
out = open(saved + ".out").read()
print(*(re.sub(r"\s+", " ", l)[:70] for l in out.splitlines() if re.match(r"\s*(commit  |own write|whole claim  |Audit passed$|THE AUD)", l, re.I)), sep="\n")
span = (samples[-1, 0] - samples[0, 0]) / 1e9
print("MB/s", {k: round(sum(samples[-1, 1 + i] - samples[0, 1 + i] for i, n in enumerate([*pids, "freed"]) if n[:2] == k) / span / 1e6) for k in kinds})
T = collections.defaultdict(lambda: np.zeros(3))
for k, v in last.items():
    T[k[1:]] += v - first.get(k, 0)
print("run/wait%", *("%s:%s %.0f/%.0f" % (*k, v[0] / span / 1e7, v[1] / span / 1e7) for k, v in sorted(T.items(), key=lambda kv: -kv[1][0])[:int(os.environ.get("THREADS", 12))] if k[0] != "in"))
# Each line: ("commit p50/99/99.9|lag p50/99|urgent/s p50/99|cores writer standby storage relays peers|tail 10us: send judge slot member queue sync vote reply peer wake|%writing st tr re freed")
for v in variants:
    hops, lags, urgent, used, wr, spans = zip(*G[v])
    hops, urgent, wr = np.concatenate(hops), np.concatenate(urgent), np.concatenate(wr) > [900e3, 100e3, 100e3, 100e3]
    total = hops.sum(1)
    order = np.argsort(total)
    tail = order[int(len(order) * 0.98): int(len(order) * 0.999)]
    print(v, q(total, 50, 90, 99, 99.9) + "|" + q(np.concatenate(lags), 50, 99) + "|%d " % (len(urgent) / sum(spans) * 1e9) + q(urgent, 50, 99) + "|" + row(np.mean(used, 0) * 1000) + "|" + row(hops[tail].mean(0))
          + ("|" + " ".join("%.0f/%.0f" % (a * 100, b * 100) for a, b in zip(wr[tail].mean(0), wr.mean(0))) + "\n median " + row(hops[order[int(len(order) * 0.4): int(len(order) * 0.6)]].mean(0)) if v in (variants[0], variants[-1]) else ""))
