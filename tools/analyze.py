import sys,json,glob,collections,statistics as st,subprocess
trace,report=sys.argv[1:3]; brief=len(sys.argv)>3
fig=json.load(open(report))['figures']; o=fig['start_monotonic_seconds']
trs=[(t['description'],(o+t['time_seconds'])*1e4,bool(t['exposure'])) for t in fig['transitions']]
ev=collections.defaultdict(list); calls=[]
for f in glob.glob(trace+'/*.trace'):
    for l in open(f):
        p=l.split()
        if len(p)==6: calls.append((int(p[3]),int(p[4]),p[5],p[0]))
        elif len(p)==3: ev[p[0]].append((int(p[1]),p[2]))
for e in ev.values(): e.sort()
ent=[]; notes=ev.pop('note',[])
for k in [k for k in ev if k[0]=='e']:
    d={}
    for t,x in ev.pop(k):
        if x=='p': d={}
        if x[0]!='v' or 's'+x[1] in d: d.setdefault(x,t)
    vs=[(d['v'+r],r) for r in 'abc' if 'v'+r in d and 's'+r in d]
    if vs and all(x in d for x in 'pca'):
        v,r=min(vs); ent.append((d['p'],d['s'+r]-d['p'],v-d['s'+r],d['c']-v,d['a']-d['c']))
def commits(z,step,n):
    out=[]
    for i in range(n):
        v=[e for e in ent if z+i*step<=e[0]<z+(i+1)*step]
        if v: out.append('/'.join(f"{st.mean(e[j] for e in v)/10:.0f}" for j in range(1,5)))
    return ' '.join(out)
def stages(c):
    r,s,_,i=c; d={}
    for t,k in ev[i]:
        if r<=t<=s:
            k='N' if k=='W' else k
            if k=='P' or k not in d or (k in 'uU' and 'r' in d and d[k]<d['r']): d[k]=t
    return d
def show(cs,z):
    ds=[stages(c) for c in cs]; out=f"n{len(cs)} rdy{st.median(c[0]-z for c in cs)/10:.0f} "
    for k in 'NnqLHhruUP':
        v=[d[k]-z for d in ds if k in d]
        if len(v)>len(cs)/3: out+=f"{k}{st.median(v)/10:.0f} "
    return out+f"S{st.median(c[1]-z for c in cs)/10:.0f} max{max(c[1]-c[0] for c in cs)/10:.0f}"
for name,z,isfault in trs:
    nxt=min([t[1] for t in trs if t[1]>z]+[z+4e5])
    cs=sorted([c for c in calls if z-5e3<=c[0]<(z+3e4 if isfault else nxt-5e3)],key=lambda c:c[0]-c[1])
    print(name[:4]+name[-1])
    if not isfault:
        for kind in ('ls','hs'):
            v=[(int(x.split(':')[2]),t,x) for t,x in notes if z<=t<nxt and x.startswith(kind)]
            print(f" {kind}{len(v)}",*(f"{(t-z)/1e4:.1f}{x[2:]}" for _,t,x in sorted(sorted(v)[-4:],key=lambda r:r[1])))
    if not cs: continue
    top=cs[:10 if brief else 60]
    g=collections.defaultdict(list)
    for c in top: g[(c[2][:4].lower(),'ld' if 'r' in stages(c) else 'nl',)+(() if isfault else (int((c[0]-z)//1e4),))].append(c)
    for k,v in sorted(g.items(),key=lambda x:-len(x[1]))[:2 if brief else 6]: print('',*k,show(v,z if isfault else min(c[0] for c in v)))
    if not brief:
        for c in cs[:4]: print('   ',c[2],' '.join(f"{k}{(t-z)/10:.0f}" for t,k in sorted(ev[c[3]]+[(c[0],'RDY'),(c[1],'SENT')]) if c[0]-3000<=t<=c[1]))
    if isfault:
        print(' c',commits(z+4000,2500,3))
        b=collections.defaultdict(lambda:collections.defaultdict(list))
        for e in ev.values():
            last={}
            for t,k in e:
                if t<z-1e4: continue
                if t>z+4e4: break
                if k in 'WNF' and 'r' not in last and 'c' not in last: last['c']=(t,k)
                last[k]=t
                if k=='u' and 'r' in last and 'done' not in last and all(x in last for x in 'cqLHh'):
                    last['done']=1; c=last['c']; x=b[int((c[0]-z)//2500)]
                    x[c[1]].append(1)
                    for n,v in (('q',last['q']-c[0]),('L',last['L']-last['q']),('H',last['H']-last['L']),('h',last['h']-last['H']),('r',last['r']-last['h']),('u',t-last['r'])): x[n].append(v/10)
        for k in [k for k in sorted(b) if k>0][:2 if brief else 8]:
            x=b[k]; print(f" {k*.25:.2f} W{len(x['W'])} N{len(x['N'])} F{len(x['F'])}",*(f"{n}{st.median(x[n]):.0f}" for n in 'qLHhru'))
