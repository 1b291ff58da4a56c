bin/mtca dev --data-dir /tmp/idle --base-port 20000 > /tmp/idle.log 2>&1 & P=$!
sleep 8; t(){ for p in $(pgrep -P $P); do cat /proc/$p/task/*/schedstat; done | awk '{s+=$1} END{printf "%.0f\n", s/1e6}'; }
a=$(t); sleep 10; echo "idle nodes $(pgrep -P $P|wc -l) ms/10s $(( $(t)-a ))"; kill $P; wait $P; rm -rf /tmp/idle
