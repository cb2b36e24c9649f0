import json,sys
r=json.load(open(sys.argv[1])); L=r['latency_ms']; m=(r.get('machines') or [{}])[0]
print(f"n{r['peers']} s{r['seed']} pass {r['passed']} p50 {L['p50']} p99 {L['p99']} max {L['max']} worst {L['worst_peer_p99']} hung {r['hung_calls']} miss {r['misses']} acc {r['accepted_share']:.3f}/{r['unrefused_share']:.3f} stop {r['world_stopped_ms']} line {r['upload']['max_line_share']} viol {r['violations']}", f"busy {m.get('busy_cores',0):.1f} stol {m.get('stolen_cores',0):.1f} wait {m.get('peer_waiting_share',0):.2f} late {m.get('latest_call_ms',0):.0f}", {k:round(v*100,1) for k,v in m.get('role_cores',{}).items()})
if len(sys.argv)>2:
    p=r['plots']['latency']; k=max(1,len(p)//12)
    print('p50/p99 by time',' '.join(f"{max(x[1] for x in p[i:i+k])/10:.0f}/{max(x[2] for x in p[i:i+k])/10:.0f}" for i in range(0,len(p),k)))
    print(' '.join(f"{k.replace('call_to_','')} {v['all']['p50']}/{v['all']['p90']}/{v['all']['p99']}" for k,v in r['stages']['times_ms'].items() if k not in('certificate','precommit','applied')))
    w={}
    for d in r['stages']['waits'].values():
        for k,v in d.items(): w[k]=w.get(k,0)+v
    print(w, 'states', r['stages']['states'])
