#!/usr/bin/env python3
# usage: cell.py RATE WORKLOAD [DURATION] [diag]
import sys,os,json,subprocess,time,threading,glob,re,datetime
rate,w=sys.argv[1:3]; dur=sys.argv[3] if len(sys.argv)>3 else '10'; diag=len(sys.argv)>4
W={'fresh':'','reuse':'--reuse-fraction 1','new':'--clients new','h2':'--clients http2','mix':'--clients http1=5,http2=3,new=2 --account-keys p256=70,rsa2048=25,p384=5 --certificate-keys p256=60,rsa2048=30,p384=5,mldsa44=5 --name-counts 1=60,2=35,10=5 --fail-fraction 0.02 --accounts 5000'}
J='/tmp/r.json'
if os.path.exists(J): os.remove(J)
cmd=['make','-s','-C','../candidate','bench',f'RATE={rate}',f'DURATION={dur}s',f'LOAD_FLAGS=--accounts 20000 --ramp 5s --order-timeout 10s --max-in-flight 18000 {W[w]} --program {os.getcwd()}/bin/mtca --json {J} '+os.environ.get('X','')]
done=False; ev=[]; logs={}
def disk():
    f=os.open('/tmp/probe',os.O_WRONLY|os.O_CREAT)
    while not done:
        t=time.time(); os.pwrite(f,b'x'*512,0); os.fsync(f); d=time.time()-t
        if d>.15: ev.append(('fsync',t,d))
        t=time.time(); time.sleep(.1); d=time.time()-t-.1
        if d>.1: ev.append(('sleep',t,d))
def log():
    while not done:
        for p in glob.glob('/tmp/mtca-sim-*/**/*.log',recursive=True):
            try:
                if p not in logs and not os.path.basename(p)[0].isdigit(): logs[p]=open(p,errors='replace')
            except OSError: pass
        time.sleep(3)
def ns():
    l=[x.split() for x in open('/proc/net/netstat')]; d=dict(zip(l[0][1:],map(int,l[1][1:])))
    l=[x.split() for x in open('/proc/net/snmp') if x.startswith('Udp:')]; d.update(zip(l[0][1:],map(int,l[1][1:])))
    return d
gs=lambda:int(open("/proc/stat").readline().split()[8])/100
n0=ns(); t0=time.time(); s0=gs()
if diag:
    for f in (disk,): threading.Thread(target=f,daemon=True).start()
p=subprocess.run(cmd,capture_output=True,text=True); done=True
if not os.path.exists(J): print(w,rate,'FAILED',p.stderr[-300:]); sys.exit()
r=json.load(open(J)); s=r['summary']; f=lambda x:'inf' if x is None else '%.2f'%x
o=r['orders']['outcomes']; tot=sum(o.values())
print(f"{w} {rate} got {s['certificates_per_second']:.0f} p50 {f(s['p50_seconds'])} p99 {f(s['p99_seconds'])} miss {100*s['misses']/tot:.2f}% us {s['server']['microseconds_per_certificate']:.0f} u {r['verify_unit_microseconds']:.1f}/{r['loaded_verify_unit_microseconds']:.1f} c {s['server']['cores']:.1f}+{s['roles']['generator']['cores']:.1f} fe/sh {s['roles']['frontend']['microseconds_per_certificate']:.0f}/{s['roles']['shard']['microseconds_per_certificate']:.0f} w{r['wrong_answers']} st{gs()-s0:.0f}",','.join(f'{k[:4]}{v}' for k,v in o.items() if k!='issued'))
if 'accepting a conn' in p.stderr: print(' EMFILE',p.stderr.count('accepting a conn'))
if any(n.get('failed_samples') for n in r['nodes'].values()): print(' FAILEDSAMPLES')
if diag and (s['p99_seconds'] is None or s['p99_seconds']>1.1 or s['misses']) and sys.argv[4]=='d':
    st=datetime.datetime.fromisoformat(re.sub(r'(\.\d{6})\d*',r'\1',r['start']).replace('Z','+00:00')).timestamp()
    print(' k/s',' '.join(str(round(x['delivered']/1000)) for x in r['timeline'][4:]))
    print(' ev',[f'{k}@{t-st:.1f}:{d:.2f}' for k,t,d in ev if t>st][:6],{k:v-n0[k] for k,v in ns().items() if k in('ListenDrops','RcvbufErrors','TCPSynRetrans','TCPTimeouts','TCPMemoryPressures','TCPTimeWaitOverflow') and v!=n0[k]})
    print(' p99',' '.join('x' if x['p99_seconds'] is None else '%.1f'%x['p99_seconds'] for x in r['timeline'][4:24]))
    if 0: print(' ex',[v[-90:] for v in r.get('examples',{}).values()][:2])
    seen={}
    for n,h in logs.items():
        for l in h:
            if 'WARN' in l or 'ERROR' in l:
                m=re.search(r'msg"?[=:]"([^"]*)',l); k=(m.group(1) if m else l[30:])[:50]; seen[k]=seen.get(k,0)+1
    if len(seen)>1: print(' log',sorted(seen.items(),key=lambda x:-x[1])[:3])
