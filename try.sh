#!/bin/bash
# try.sh DIR SHAPE SETS ROUNDS holds the knobs against each other. With the sets "fast", it holds fasthttp against net/http.
eval $(python3 - <<P
import json,urllib.request,re,os,ssl
i=json.load(open("$1/cluster.json"))
op=urllib.request.build_opener(urllib.request.ProxyHandler({}),*([urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile="$1/bench-ca.pem"))] if os.path.exists("$1/bench-ca.pem") else []))
led=[int(re.search(r'(?m)^levee_nodes_led (\d+)',op.open(urllib.request.Request(u+'/metrics',headers={'Authorization':'Bearer '+i['token']})).read().decode())[1]) for u in i['control']]
c=led.index(max(led))
for p in i['processes']:
    me=p['role']=='control' and p['index']==c
    if me: print("pid=%d"%p['pid'])
    for t in os.listdir('/proc/%d/task'%p['pid']): os.sched_setaffinity(int(t),range($OWN) if me or "$SAME" and p["role"] in ("control","storage") else range($OTHERS))
print("url=%s tok=%s"%(i['control'][c],i['token']))
P
)
load() { taskset -c $CLIENTS wrk -t$THREADS -c256 -d$2 -s try.lua $1 -- $tok $shape; }
shape=$2; sleep 1
if [ $3 = fast ]; then
  used() { awk '{print $14+$15}' /proc/$pid/stat; }
  for r in $(seq $4); do
    for u in $url ${url%:*}:$((${url##*:}+1)); do
      a=$(used); k=$(load $u 2s | awk '/requests in/{k=$1} /Non-2xx/{k-=$NF} END{print k}'); echo -n "$((k/2))/s $((($(used)-a)*10000/k)) "
    done; echo -n "; "
  done; echo
else
  taskset -c $CLIENTS wrk -t$THREADS -c256 -d900s -s try.lua $url -- $tok $shape >/dev/null & sleep 1
  curl -s --noproxy '*' $([ -e $1/bench-ca.pem ] && echo --cacert $1/bench-ca.pem) -H "Authorization: Bearer $tok" "$url/debug/try?sets=$3&rounds=$4"
  kill $!
fi
