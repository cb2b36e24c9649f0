cd ../candidate
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
sed 's/^seconds = 150/calm_s = 4/' scenarios/skyreach.toml > /tmp/s.toml
R=target/release
run() { export X=$1; p=$2; s=$3; shift 3; echo "== $X"; rm -rf /tmp/d /tmp/r.json; "$@" $R/murmuration-lab swarm /tmp/s.toml --peers $p --seconds 10 --seed $s --genesis --program $R/murmuration --dir /tmp/d --report /tmp/r.json >/tmp/out 2>&1; python3 dig.py /tmp/r.json v | cut -c1-230 | head -3|| tail -5 /tmp/out; }
S=bench/squeeze.py
case $n in
0) run fa 120 66032 $S; run fb 120 66032 $S; run fas 120 66032 $S;;
1) run fa 240 66032; run fb 240 66032;;
2) run fas 240 66032; run faq 240 66032;;
3) run fas 240 66033; run fb 240 66033;;
4) run fas 175 66032;;
5) run fas 120 66033 $S;;
esac
true
