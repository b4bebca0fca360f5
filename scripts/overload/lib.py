import subprocess as sp, json, os, time, shutil, signal, urllib.request, sys, re
CORES=sorted(os.sched_getaffinity(0))
def cs(l): return ','.join(map(str,l))
class Cluster:
    def __init__(s,binary,nodes=6,port=14000,cores=2,mem='1GiB',shards=4096,bucket=(),flags=(),bench=None):
        s.bin=binary; s.benchbin=bench or binary; s.dir=f'dist/c{port}'; shutil.rmtree(s.dir,ignore_errors=True); s.procs=[]
        s.nc=cs(CORES[:cores]); s.oc=cs(CORES[cores:] or CORES)
        s.dev=sp.Popen(['taskset','-c',s.nc,binary,'dev','--nodes',str(nodes),'--shards',str(shards),'--dir',s.dir,'--base-port',str(port),'--bucket-in-memory',*['--bucket-flag='+b for b in bucket],'--','--memory-limit',mem,'--cache-limit','100MiB',*flags],stdout=sp.DEVNULL,stderr=sp.DEVNULL)
        for _ in range(600):
            try:
                s.d=json.load(open(s.dir+'/cluster.json')); s.nodes=s.d['nodes']
                for n in s.nodes: urllib.request.urlopen(n['http_url']+'/readyz',timeout=2)
                break
            except Exception: time.sleep(.1)
        sp.run(['taskset','-apc',s.oc,str(s.d['bucket']['pid'])],stdout=sp.DEVNULL)
        s.ep=','.join(n['http_url'] for n in s.nodes)
    def __enter__(s): return s
    def __exit__(s,*a):
        for p in s.procs: p.kill()
        for pid in [n['pid'] for n in s.nodes]+[s.d['bucket']['pid']]:
            try: os.kill(pid,9)
            except OSError: pass
        s.dev.kill(); s.dev.wait(); time.sleep(.5)
        for n in s.nodes: shutil.rmtree(n['cache_dir'],ignore_errors=True)
    def bench(s,*a):
        p=sp.Popen(['taskset','-c',s.oc,s.benchbin,'bench','--json','--endpoint',s.ep,*map(str,a)],stdout=sp.PIPE,stderr=sp.PIPE,text=True); s.procs.append(p); return p
    def restart(s,i):
        n=s.nodes[i]; os.kill(n['pid'],9)
        for _ in range(100):
            time.sleep(.05)
            try:
                if 'zombie' in open(f"/proc/{n['pid']}/status").read() and len(os.listdir(f"/proc/{n['pid']}/task"))==1: break
            except OSError: break
        p=sp.Popen(['taskset','-c',s.nc,*n['argv']],stdout=open(n['log_file'],'a'),stderr=sp.STDOUT); s.procs.append(p); n['pid']=p.pid
    def status(s,*a):
        try: return json.loads(sp.run([s.bin,'status','--json','--timeout','2s','--endpoint',s.ep,*a],capture_output=True,text=True).stdout)
        except Exception: return {}
    def peak(s): return [int(re.search(r'VmHWM:\s+(\d+)',open(f"/proc/{n['pid']}/status").read())[1])>>10 for n in s.nodes]
def res(p,label=''):
    o,e=p.communicate()
    try: r=json.loads(o)
    except Exception: print(label,'ERR',e[-500:]); return {}
    if os.environ.get('FULL'): print(o)
    q=lambda k:{x:r[k].get(x) for x in('p50','p99','max')} if r.get(k) else None
    print(label,{k:v for k,v in r.items() if k in('acknowledged','writes','achieved_rate','writes_per_s','reads','refused','unknown','unsent','failed_reads','max_outage_ms','cpu_us_per_write')},'w',q('write_ms'),'r',q('read_ms'),*[(k,q(k)) for k in r if 'accepted' in k or 'served' in k],'send',(q('send_delay_ms') or {}).get('p99'),str(r.get('failures_by_cause') or '')[:700],flush=True); return r
