import random,sys
R=random.Random(int(sys.argv[1])); c=R.choice; p=lambda x:R.random()<x
COLS={'claim':dict(_id='i',number='t',region='t',status='t',note='t',loss='d',reported='z',reserve='n',size='i',score='f',share='f',sued='b',parent='i'),'payment':dict(_id='i',amount='n',kind='t'),'claim_payments':dict(_id='i',value='i')}
LIT=dict(i=['0','1','2','-3','7','5::int2','3000000000','null::int'],n=['1.0','0.00','2.5','-0.125','1e3','12345.678','null::numeric'],f=['0.5::float8','2::real','null::float8'],t=["'north'","''","'a'","'%o%'","'C-1_'","'😀'","'legal'","null::text"],d=["date '2024-03-10'","date '2024-12-31'"],z=["timestamptz '2024-11-03 01:30'","timestamp '2024-03-10 02:30'"],b=['true','false','null::bool'])
n=[0]
def al(): n[0]+=1; return 't%d'%n[0]
def e(t,env,d):
    cols=[x for x,k in env if k==t]
    if d<=0 or p(.2): return c(cols) if cols and p(.8) else c(LIT[t])
    E=lambda k:e(k,env,d-1); num=lambda:E(c('iinnf')); ex=lambda:E(c('in'))
    r=R.random()
    if r<.08: return f"case when {E('b')} then {E(t)} {c(['','else '+E(t)])} end"
    if r<.14: return f"{c(['coalesce','nullif','greatest','least'])}({E(t)}, {E(t)})" if t!='n' else f"coalesce({E(t)}, {ex()})"
    if r<.17 and t in 'itdz':
        f,en=frm(0); return f"(select {c(['min','max'])}({c([x for x,k in en if k==t] or [None]) or 'coalesce('+c(LIT[t])+')'}) from {f} where {link(en,env)})"
    if t=='i': return c([lambda:f"({E('i')} {c('+-*')} {E('i')})",lambda:f"({E('i')} {c('/%')} nullif({E('i')},0))",lambda:f"length({E('t')})",lambda:f"({E('d')} - {E('d')})",lambda:f"abs({E('i')})",lambda:f"strpos({E('t')},{E('t')})",lambda:f"({E('f')})::int8"])()
    if t=='n': return c([lambda:f"({E('n')} {c('+-*')} {ex()})",lambda:f"({ex()} {c('/%')} nullif({E('n')},0))",lambda:f"{c(['round','trunc'])}({ex()}, {c([0,1,2,-1])})",lambda:f"extract({c(['epoch','week','dow','day'])} from {E(c('dz'))})",lambda:f"({num()})::numeric",lambda:f"{c(['ceil','floor','sign','abs','-'])}({E('n')})"])()
    if t=='f': return c([lambda:f"({E('f')} {c('+-')} {num()})",lambda:f"({E(c('in'))})::float8",lambda:f"abs({E('f')} * {num()})",lambda:f"abs({num()} / nullif({E('f')},0))"])()
    if t=='t': return c([lambda:f"({E('t')} || {E(c('tindzb'))})",lambda:f"{c(['upper','lower','btrim','md5'])}({E('t')})",lambda:f"{c(['left','right','lpad','substr'])}({E('t')},{c([-2,0,1,3])})",lambda:f"replace({E('t')},{E('t')},{E('t')})",lambda:f"concat({E(c('tindzb'))},{E('t')})"])()
    if t=='d': return c([lambda:f"({E('d')} + {c([1,-40])})",lambda:f"({E('z')})::date"])()
    if t=='z': return c([lambda:f"({E(c('dz'))} {c('+-')} interval '{c(['1 month','1 day','25 hours','-1 year 3 days'])}')",lambda:f"date_trunc('{c(['day','hour','month','week'])}',{E(c('dz'))})",lambda:f"({E('z')} at time zone '{c(['UTC','Asia/Kolkata','America/New_York'])}')"])()
    k=c('iinttdzbf'); o=lambda:E(c('inf') if k in 'in' and p(.3) else c('dz') if k in 'dz' else k)
    def subq():
        f,en=frm(0); return f"(select {e(k,en,1)} from {f} where {link(en,env) if p(.5) else e('b',en,1)})"
    return c([lambda:f"({E(k)} {c(['=','=','<>','<','>=','is distinct from','is not distinct from'])} {o()})"]*3+[lambda:f"({E('b')} {c(['and','or'])} {E('b')})"]*3+[lambda:f"(not {E('b')})",lambda:f"({E(k)} is {c(['','not'])} null)",lambda:f"({E('b')} is {c(['true','not true','false'])})",lambda:f"({E(k)} {c(['in','not in'])} ({c(LIT[k])},{c(LIT[k])},{o()}))",lambda:f"({E(k)} {c(['in','not in'])} ({c(LIT[k])},{c(LIT[k])}))",lambda:f"({E(k)} between {o()} and {o()})",lambda:f"({E('t')} {c(['like','ilike','not like'])} {E('t')})",lambda:f"({E(k)} {c(['in','not in','> all','<= any','= all','<> any'])} {subq()})",lambda:f"{c(['','not '])}exists {subq()}".join('()')])()
def link(a,b):
    for _ in range(20):
        if not b: break
        x,k=c(a); ys=[y for y,j in b if j==k and k!='b']
        if ys: return f"{x} = {c(ys)}"+(f" {c(['and','and','or'])} {e('b',a+b,1)}" if p(.4) else '')
    return 'false'
def frm(d):
    if d>0 and p(.65):
        (a,x),(b,y)=frm(d-1),frm(d-1); b='('+b+')' if len({v.split('.')[0] for v,_ in y})>1 else b; j=c(['join','left join','right join','left join'])
        return f"{a} {j} {b} on {link(x,y)}" if True else '',x+y
    t=al()
    if p(.15):
        tb=c(list(COLS)); en=list(COLS[tb].items()); ks=[c('intb') for _ in range(3)]
        return f"(select {', '.join(e(k,en,1)+' as c%d'%i for i,k in enumerate(ks))} from {tb} where {e('b',en,1)}) {t}",[(f'{t}.c{i}',k) for i,k in enumerate(ks)]
    tb=c(['claim','claim','payment','claim_payments']); return f"{tb} {t}",[(f'{t}.{x}',k) for x,k in COLS[tb].items()]
def agg(env,w=''):
    fl=f" filter (where {e('b',env,1)})" if p(.3) else ''; di='distinct ' if p(.25) and not w else ''
    return c([f"count(*)",f"count({di}{e(c('intd'),env,1)})",f"sum({e(c('in'),env,1)})",f"avg({di}{e('i',env,1)})",f"{c(['min','max'])}({di}{e(c('itdz'),env,1)})",f"bool_or({e('b',env,1)})",f"{c(['stddev','var_pop'])}({e(c('in'),env,1)})"])+fl+w
def q():
    f,env=frm(c([0,0,1,1,2])); w=f" where {e('b',env,c([1,2,3]))}" if p(.6) else ''; r=R.random()
    if r<.35:
        k=R.randint(1,3); di=p(.3); o=p(.4); s=f"select {'distinct ' if di else ''}{', '.join(e(c('itdzb' if di or o else 'intdzbf'),env,c([0,2,3])) for _ in range(k))} from {f}{w}"
        return s+(" ORDER BY "+', '.join(f"{i+1} {c(['','desc','nulls first'])}" for i in range(k))+c(['',' limit 7',' limit 5 offset 3']) if o else '')
    if r<.65:
        ks=[e(c('itdb'),env,c([0,0,1,2])) for _ in range(R.randint(0,2))]
        return f"select {'distinct ' if p(.1) else ''}{', '.join([c([k,k+' is null',k+'::text']) for k in ks]+[agg(env) for _ in range(R.randint(1,3))])} from {f}{w}"+(" group by "+', '.join(ks) if ks else '')+(f" having {agg(env)} is not null or count(*) > 2" if p(.2) else '')
    if r<.85:
        k=lambda:e(c('itdb'),env,c([0,1])); ov=lambda:f" over ({c(['','partition by '+k()])} {c(['','order by '+k()+c(['',' desc'])])})"
        return f"select {k()}, {agg(env,ov())}, {c(['rank','dense_rank','cume_dist'])}(){ov()} from {f}{w}"
    f2,e2=frm(1); k=c('itdb'); return f"select {e(k,env,1)} from {f}{w} {c(['union','union all','except','intersect'])} select {e(k,e2,1)} from {f2}"

def corr():
    t=al(); tb=c(list(COLS)); env=[(f'{t}.{x}',k) for x,k in COLS[tb].items()]; lim=f"{t}._id % 7 < 2"
    grouped=p(.25); out=env
    if grouped: out=R.sample(env,2)
    (a,x),(b,y)=frm(0),frm(0); ie=x+y; o=lambda en:en+out if p(.5) else en
    on=link(x,y)+(f" and {link(c([x,y]),out)}" if p(.6) else '')
    f=f"{a} {c(['join','left join','right join'])} {b} on {on}".replace(' or ',' and ')
    if p(.3): f,ie=a,x
    w=f" where {link(ie,out) if p(.5) else e('b',o(ie),1)}" if p(.5) else ''
    k=c('itd'); v=lambda:e(k,o(ie),c([0,1])); col=c([z for z,j in ie if j=='i'] or ['1+0'])
    sub=c([lambda:f"select count({v()})+count({col}) from {f}{w}".replace('count(','count(case when %s is not null then 1 end || '%col,1).replace('then 1 end',"then 'a' end") ,lambda:f"select {v()} from {f}{w} order by {e('i',o(ie),1)}, 1 limit 1",lambda:f"select count(*) from {f}{w} group by {e('b',o(ie),1)} order by 1 limit 1",
      lambda:f"select count(*) from {f}{w} having count(*) > {e('i',out,1)} % 5",lambda:f"select rank() over (partition by {e('b',o(ie),1)} order by {v()}) from {f}{w} order by 1 desc limit 1",lambda:f"select distinct {v()} from {f}{w} order by 1 limit 1 offset 1",
      lambda:f"select distinct on ({col}) {col} from {f}{w} order by {col} desc limit 1",lambda:f"select count(*) filter (where {link(ie,out)} and {col} > 0) from {f}{w}", lambda:f"select (select count(*) from claim z where z.size = {c([z for z,j in out+ie if j=='i'])} % 5) from {f}{w} order by 1 limit 1"])()
    sub=c([f"({sub})",f"({sub})",f"exists ({sub})",f"(({sub}) is null)"]); ks=', '.join(z for z,_ in out[:2])
    if grouped: return f"select {ks}, {sub} from {tb} {t} where {lim} group by {ks}" if 'reserve' not in ks else corr()
    return c([f"select {t}._id, {sub} from {tb} {t} where {lim}",f"select {t}._id from {tb} {t} where {lim} and length({sub}::text) % 2 = 0",f"select count(*), count({sub}), max({sub}::text) from {tb} {t} where {lim}", f"select {t}._id, u._id from {tb} {t}, claim u where u.number < 'C-10' and {lim} and length({sub}::text) % 2 = 0"])
for _ in range(int(sys.argv[2])): print(corr() if len(sys.argv)>3 else q())
