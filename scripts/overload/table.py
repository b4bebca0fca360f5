from lib import *
sp.run('ip link set lo up mtu 16000',shell=True)
def shape(m): sp.run(f'tc qdisc replace dev lo root tbf rate {m}mbit burst 256kb latency 50ms' if m else 'tc qdisc del dev lo root',shell=True,stderr=sp.DEVNULL)
for spec in sys.argv[1:]:
  v,row=spec.split(':'); node,cl=(v.split('+')*2)[:2]; shape(0); cut=row=='7'; row='5' if cut else row
  with Cluster('dist/'+node,bench='dist/'+cl,port=int(os.environ.get("PORT",14600)),cores=8,mem='256MiB' if row=='1' else '512MiB' if row in '23' else '1GiB',shards=int(os.environ.get("SHARDS",4096)),nodes=9 if row=='5' else 6,flags=['--processors','2'],bucket=['--put-latency-ms=2000,2000'] if row=='1' else []) as c:
    shape({'3':1100,'4':1350,'5':1500}.get(row,0)); d={'1':25,'5':25 if cut else 15}.get(row,10)
    a={'1':'-accounts 12','2':'-mode list -rate 200000','3':'-mode list -rate 20000','4':'','5':'-size 1024 -rate 9000','6':'-size 1024 -rate 300000'}[row]
    b=c.bench('--rate',18000 if row=='5' else 3000,'--zipf',0,'--duration',f'{d}s')
    f=sp.Popen(['taskset','-c',c.oc,'dist/flood-'+cl,'-endpoint',c.ep,'-duration',f'{d}s',*a.split()]); c.procs.append(f)
    if cut:
      time.sleep(5); ns=c.status()['nodes']; i=max(ns,key=lambda n:n['write_count'])['id']; pid=[n['pid'] for n in c.nodes if n['id']==i][0]; os.kill(pid,signal.SIGSTOP); time.sleep(14); os.kill(pid,signal.SIGCONT)
    res(b,spec); f.wait(); print(c.peak(),flush=True)
