#!/bin/bash
# Runs the next four trials of the warm-up side by side, each on eight cores. Run it six times.
bin=$(dirname "$(realpath "$0")")/target/${PROFILE:-release}; round=$(cat /tmp/trials-round 2>/dev/null || echo 0); echo $((round + 1)) > /tmp/trials-round
trials=(
  "flat:" "flat:HEDGE=1" "flat:HEDGE=1,RUN_MB=8" "flat:RUN_MB=2"
  "s3:" "s3:HEDGE=1" "s3:RUN_MB=2" "s3:RUN_MB=1"
  "flat:WARM_MB=0" "flat:WARM_MB=64" "flat:WARM_MB=128" "flat:WARM_MB=400"
  "s3:WARM_MB=0" "s3:WARM_MB=64" "s3:WARM_MB=128" "s3:WARM_MB=400"
  "flat:WARM_MB=0,PAGES_MB=0" "flat:PAGES_MB=0" "flat:AFTER_HEAD=1" "flat:WARM_MB=0,PAGES_MB=1"
  "s3:WARM_MB=0,PAGES_MB=0" "s3:PAGES_MB=0" "s3:AFTER_HEAD=1" "flat:"
)
for slot in ${SLOTS:-0 1 2 3}; do (
  trial=${trials[round * 4 + slot]}; dir=/dev/shm/trial-$slot; log=/tmp/trial-$slot.log
  for setting in $(echo "${trial#*:}" | tr , ' '); do export "TRIAL_$setting"; done
  TMPDIR=/dev/shm timeout 200 taskset -c $((slot * 8))-$((slot * 8 + 7)) "$bin/tidewell-load" --tidewell "$bin/tidewell" --dir $dir --seed 7 \
    --store-profile "${trial%:*}" sessions --databases ${COUNT:-48} --days 2 --scan-share 0.1 --scan-mb 50 --writers 4 > $log 2>&1
  rm -rf $dir
  python3 - "$trial" $log <<'P'
import re, sys
text = open(sys.argv[2]).read(); out = "# " + sys.argv[1]
def find(pattern): found = re.search(pattern, text, re.M); return "/".join(found.groups()) if found else "?"
for case in ["import", "returning", "new"]:
    waits = [find(rf"^{case}, {what}: n \d+ p50 (\d+)\S* p99 (\d+)") for what in ["first page", "first read", "later page", "write"]]
    costs = [find(rf"^{case}, each: requests (\d+)\S* MB (\d+)\S* PUTs ([\d.]+), MB up ([\d.]+)"), find(rf"^{case}, CPU ms: all (\d+).* page (\d+)")]
    out += "\n" + " ".join([case[:3]] + waits + costs)
print(out, find(r"^failures: (\d+)"), find(r"^\[ *(\d+).*checking"), text[-150:] if "failures: 0" not in text else "")
P
) & done; wait
