cd ../candidate
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
sed 's/^seconds = 150/calm_s = 4/' scenarios/skyreach.toml > /tmp/s.toml
R=target/release
run() { export X=$1; p=$2; s=$3; shift 3; echo "== $X"; rm -rf /tmp/d /tmp/r.json; "$@" $R/murmuration-lab swarm /tmp/s.toml --peers $p --seconds 12 --seed $s --genesis --program $R/murmuration --dir /tmp/d --report /tmp/r.json >/tmp/out 2>&1; python3 dig.py /tmp/r.json v | cut -c1-230 | head -3|| tail -5 /tmp/out; find /tmp/d -name 'peer-*.log' | xargs cat | python3 tr.py; }
S=bench/squeeze.py
case $n in
0) run t 120 66032 $S; run t 120 66033 $S;;
1) run tq 120 66032 $S; run tq 120 66033 $S;;
2) run tfhul 120 66032 $S; run tfhul 120 66033 $S;;
3) run tfhulq 120 66032 $S; run tfhulq 120 66033 $S;;
4) run t 240 66032;;
5) run tq 240 66032;;
esac
true
