export GOTOOLCHAIN=go1.27.3; R=$PWD
if [ "$1" = build ]; then mkdir -p /tmp/t; go test -c -o /tmp/t/ ./internal/{sigverify,validation,profile,sequencer,logstore,reader,raftgroup} ./verify; exit; fi
b(){ c=$1 p=$2; shift 2; (cd $R/$p; timeout 40 taskset -c $c /tmp/t/${p##*/}.test -test.run '^$' "$@" 2>&1) | grep -E 'ns/op|^FAIL|^panic' | sed -E 's/^Benchmark//; s/[0-9]+ (B|allocs)\/op//g; s/[ \t]+/ /g; s/^([^ ]+) [0-9]+ /\1 /; s/ ns\/op//; s/.linger=20ms.defer=true//; s/^VerifyX509.//'; }
b 0 internal/sigverify -test.bench X509 -test.cpu 1 > /tmp/g1 &
b 2 internal/sigverify -test.bench Zipf -test.benchtime 100000x -test.cpu 1 > /tmp/g2 &
(b 4,6 internal/validation -test.bench Checks -test.cpu 2 -test.benchtime 6000x; b 4 internal/profile -test.bench BuildEntry; b 4 verify -test.bench Verify) > /tmp/g3 &
(for p in sequencer reader; do b 8,10,12,14 internal/$p -test.bench .; done; b 8 internal/logstore -test.bench Copy) > /tmp/g4 &
b 16-23 internal/raftgroup -test.bench 'Commands/.*/linger=20ms/defer=true' -test.benchtime 5x > /tmp/g5 &
b 24-31 internal/raftgroup -test.bench Idle -test.benchtime 10x > /tmp/g6 &
wait
