"""Three logs sync in step, as a group's members do, beside other writing. Prints the majority's wait."""
import mmap, os, sys, threading, time, multiprocessing as mp
import numpy as np
D, SECONDS = sys.argv[1], float(sys.argv[2])
os.makedirs(D, exist_ok=True)
def member(i, kind, pipe):
    path = f"{D}/log{i}"
    with open(path, "wb") as f:
        if kind in ("over", "direct"):
            for _ in range(8192): f.write(bytes(4096)); f.flush()
        os.fsync(f.fileno())
    fd = os.open(path, os.O_WRONLY | (os.O_DIRECT if kind.endswith("direct") else 0))
    block = mmap.mmap(-1, 8192); block.write(os.urandom(8192)); at = 0
    pipe.send_bytes(b"r")
    while pipe.recv_bytes():
        t = time.perf_counter()
        if kind.endswith("direct"): os.pwrite(fd, block, at // 4096 * 4096)
        else: os.pwrite(fd, block[:5000], at)
        os.fdatasync(fd); at = (at + 5000) % (31 << 20)
        pipe.send(time.perf_counter() - t)
    os.unlink(path)
def beside(i, kind, stop):
    data = os.urandom(4 << 20); step = int(kind[3:]) << 10; n = 0
    while not stop.is_set():
        t = time.time(); n += 1
        fd = os.open(f"{D}/seg{i}-{n}", os.O_WRONLY | os.O_CREAT)
        for at in range(0, len(data), step):
            s = time.time(); os.pwrite(fd, data[at:at + step], at); os.fdatasync(fd); time.sleep(2 * (time.time() - s))
        os.close(fd); time.sleep(max(0, 0.5 - (time.time() - t)))
def run(kind, other, members=3):
    pipes = [mp.Pipe() for _ in range(members)]; stop = mp.Event()
    ps = [mp.Process(target=member, args=(i, kind, p[1])) for i, p in enumerate(pipes)]
    for p in ps: p.start()
    for p in pipes: p[0].recv_bytes()
    time.sleep(0.2)
    bs = [mp.Process(target=beside, args=(i, other, stop)) for i in range(3 if other != "none" else 0)]
    for p in bs: p.start()
    took, at, end = [], [], time.time() + SECONDS
    while time.time() < end:
        at.append(time.time())
        for p in pipes: p[0].send_bytes(b"x")
        took.append(sorted(p[0].recv() for p in pipes)[members // 2] * 1000); time.sleep(0.0005)
    stop.set()
    for p in pipes: p[0].send_bytes(b"")
    for p in ps + bs: p.join()
    for f in os.listdir(D): os.unlink(f"{D}/{f}")
    os.sync(); took = np.array(took); slow = np.flatnonzero(took > 2.5)
    print(kind, other, members, len(took), *(f"{x:.2f}" for x in np.percentile(took, [50, 90, 99, 99.9])), f">2.5: {len(slow)}", "gaps", *np.diff(slow)[:8], flush=True)
for spec in sys.argv[3:]:
    k, o, *m = spec.split(","); run(k, o, *map(int, m))
