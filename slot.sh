n=$1; export TMPDIR=$(dirname "$PWD")
if [ $n = 1 ]; then
 CORES_PER_REGION=4 timeout 330 benchmarks/main-job . scenarios/half.yaml --seed 411 >out.txt 2>&1
 { grep '^mode' out.txt; sed -n '/^half /,$p' out.txt | grep -v -E '^(mode|whole)' | cut -c1-230; } >o2
else
 regions=(a x c); benchmarks/main-job . scenarios/two-returns.yaml --seed $((410+n)) --region ${regions[n]} >out.txt 2>&1
 { sed -n '/^two-returns /,$p' out.txt | grep -E '^(two-returns|refusals|before|after crash|stalls|server|0-)' | sed 's/ start .*//'; grep ': takeover' out.txt | sed 's/ of region//; s/ resolution.*//'
   grep '^ listens' out.txt | sed 's/.*; backlogs/backlogs/'; grep '^ p99.9 of each 2' out.txt | cut -d' ' -f7-24; grep -E '^(slow syncs| slowest| blocked)' out.txt
   grep -E '^ . (19|20|24|25)\..\.\.' out.txt | sed -E 's/^(.{14}).* (jit [0-9.]+).*(busy.idle.disk.steal )(.*)/\1 \2 \4/'; } >o2
fi
[ $(wc -c <o2) -gt 200 ] || tail -c 1900 out.txt >o2; head -c 1980 o2
