#!/usr/bin/env python3
"""sweep.py PRODUCT: imports, and prints costs by interval, or for each of some --variants that take turns."""
import argparse, json, os, re, subprocess, tempfile, time, urllib.request, shutil
from pathlib import Path
p=argparse.ArgumentParser()
p.add_argument("product",type=Path); p.add_argument("--facts",default="30000000"); p.add_argument("--open",default="100000")
p.add_argument("--port",default="0"); p.add_argument("--t",default=""); p.add_argument("--storage",type=int,default=1)
p.add_argument("--prof",default=""); p.add_argument("--profat",type=int,default=700000); p.add_argument("--every",type=float,default=10)
p.add_argument("--tcores",default=""); p.add_argument("--ocores",default=""); p.add_argument("--noindexer",action="store_true"); p.add_argument("--standby",action="store_true")
p.add_argument("--dir",default=tempfile.gettempdir()); p.add_argument("--stop",type=int,default=0)
p.add_argument("--replay",default=""); p.add_argument("--variants",default=""); p.add_argument("--env",default=""); p.add_argument("--warm",type=int,default=500000); p.add_argument("--each",type=float,default=1.2)
g=p.parse_args()
varve,bench=(str(g.product.resolve()/"bin"/n) for n in("varve","bench"))
folder=Path(tempfile.mkdtemp(dir=g.dir))/"c"
xf=folder.parent/"x"
def setx(v): xf.with_suffix(".t").write_text(g.env+","+v); xf.with_suffix(".t").rename(xf)
setx(""); os.environ["VARVE_JAVA_OPTS"]=os.environ.get("VARVE_JAVA_OPTS","")+f" -Dx.file={xf}"
q={"stdout":subprocess.DEVNULL,"stderr":subprocess.DEVNULL}
def pin(c): return ["taskset","-c",c] if c else []
def secs(s):
    f=Path(s).read_text().rsplit(")",1)[1].split(); return (int(f[11])+int(f[12]))/100
nodes={}
def start(n):
    r=n.split("-")[0]
    o=os.environ.get("VARVE_JAVA_OPTS","")+" "+(g.t if r=="transactor" else "")
    if n=="transactor-1" and g.prof: o+=" -XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints -XX:+EnableDynamicAgentLoading"
    nodes[n]=subprocess.Popen(pin(g.tcores if n=="transactor-1" else g.ocores)+[varve,r,"--dir",folder,"--name",n],env=os.environ|{"VARVE_JAVA_OPTS":o},stdout=open(f"{g.dir}/{n}.log","w"),stderr=subprocess.STDOUT)
try:
    subprocess.run([varve,"init","--dir",folder,"--importing",f"--port={g.port}",*["--storage=127.0.0.1"]*g.storage,*["--transactors=127.0.0.1"]*(1+g.standby),"--indexers=127.0.0.1"],check=True,**q)
    for i in range(g.storage): start(f"storage-{i+1}")
    start("transactor-1")
    if not g.noindexer: start("indexer-1")
    subprocess.run([varve,"create","--dir",folder],check=True,**q)
    time.sleep(1)
    addr=next(n["http"] for n in json.loads((folder/"cluster.json").read_text())["nodes"] if n["name"]=="transactor-1")
    while "varve_active 1" not in urllib.request.urlopen(f"http://{addr}/metrics").read().decode(): time.sleep(.2)
    if g.standby: start("transactor-2")
    load=nodes["import"]=subprocess.Popen(pin(g.ocores)+([os.environ["JAVA_HOME"]+"/bin/java","-Xmx1g","-XX:+UseParallelGC",f"-Dx.file={xf}","-cp",f"{g.dir}/rp/cls:{g.product.resolve()}/lib/varve.jar","dev.varve.peer.imports.Replay",g.replay] if g.replay else [bench,"preload",f"--facts={g.facts}",f"--open-claims={g.open}"]),cwd=folder,stderr=subprocess.DEVNULL)
    pid=nodes["transactor-1"].pid
    def sample():
        m={k:float(v) for k,v in re.findall(r"^varve_(\w+?)(?:_total)? (\S+)$",urllib.request.urlopen(f"http://{addr}/metrics").read().decode(),re.M)}
        m["now"]=time.monotonic()
        for n,x in nodes.items():
            try: m["cpu "+n]=secs(f"/proc/{x.pid}/stat")
            except OSError: pass
        for k in("pool","apply","gc","jit"): m["th "+k]=0
        for t in Path(f"/proc/{pid}/task").iterdir():
            try:
                c=(t/"comm").read_text()
                k="pool" if "ForkJoin" in c or "-dr" in c else "apply" if re.search("-ap|pply",c) else "gc" if c[0]=="Z" or "G1" in c or "GC" in c else "jit" if "Compiler" in c else None
                if k: m["th "+k]+=secs(t/"stat")
            except OSError: pass
        return m
    a=sample(); on=False; last=a
    def show(a,b):
        d=lambda k:b.get(k,0)-a.get(k,0); n=d("transactions")
        if n<=0: return
        us=lambda k:f"{d(k)/n*1e6:.1f}"
        print(f"t={b['transactions']/1e3:.0f}k {n/d('now')/1e3:.1f}k/s serial={d('transactor_apply_nanoseconds')/n/1e3:.1f} thr={us('th apply')} pool={us('th pool')} gc={us('th gc')} jit={us('th jit')} W={us('cpu transactor-1')} I={us('cpu indexer-1')} S={us('cpu storage-1')} P={us('cpu import')} /1000: rej={d('transactor_rejudged')/n*1e3:.1f} back={d('transactor_sent_back')/n*1e3:.1f} loads={d('present_loads')/n*1e3:.1f} "+" wait:"+",".join(f"{k[:3]}={d('transactor_import_'+k+'_nanoseconds')/n/1e3:.1f}" for k in ("sender","indexer","draft","storage","rehearsal"))+" "+" ".join(f"{k[2:]}={d(k)/n*1e3:.1f}" for k in b if k.startswith("x_")),flush=True)
    def prof(cmd): subprocess.run([os.environ.get("JAVA_HOME","/usr")+"/bin/jcmd",str(pid),"JVMTI.agent_load",os.environ["ASYNC_PROFILER"],'"'+cmd+'"'],**q)
    if g.variants:
        while load.poll() is None and sample().get("transactions",0)<g.warm: time.sleep(.3)
        sums={v:{} for v in g.variants.split()}; end=time.monotonic()+g.every; import random
        while load.poll() is None and time.monotonic()<end:
            for v in random.sample(list(sums),len(sums)):
                setx(v); time.sleep(g.each/2); a=sample(); time.sleep(g.each); b=sample()
                if load.poll() is not None: break
                for k in b: sums[v][k]=sums[v].get(k,0)+b[k]-a.get(k,0)
        for v,x in sums.items():
            n=x.get("transactions",0)
            if n: print(f"{v} {n/x['now']/1e3:.1f}k ser={x['transactor_apply_nanoseconds']/n/1e3:.1f}/{x['th apply']/n*1e6:.1f} pool={x['th pool']/n*1e6:.0f} cores={x['cpu transactor-1']/x['now']:.1f} rej={x['transactor_rejudged']/n*1e3:.0f} ld={x['present_loads']/n*1e3:.0f} w="+",".join(f"{x['transactor_import_'+k+'_nanoseconds']/n/1e3:.1f}" for k in ("sender","indexer","draft","storage","rehearsal")),flush=True)
        print("ended at",sample()["transactions"]); raise SystemExit
    while load.poll() is None:
        time.sleep(.5); b=sample()
        if g.prof and not on and b.get("transactions",0)>g.profat: on=True; prof(f"start,event={os.environ.get('EV','cpu')},interval={os.environ.get('IV','2ms')},threads")
        if b["now"]-a["now"]>=g.every: show(a,b); a=b
        if g.stop and b.get("transactions",0)>g.stop: break
    if on: prof(f"stop,collapsed,file={g.prof}")
finally:
    for n in nodes.values(): n.kill(); n.wait()
    shutil.rmtree(folder.parent)
