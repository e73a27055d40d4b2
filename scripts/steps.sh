# Runs a script's steps. Source it, call `step` for each and `gather` between groups of them, and end with `finish`.

names=()
# Each step's name, by its process.
running=()
failures=()
outputs=$(mktemp -d)
trap 'rm -r "$outputs"' EXIT
# Background jobs ignore Ctrl-C, so it is passed on to them as a termination.
trap "kill 0" INT
# What the failures share in the closing report, since a CI may keep only the last 12 kB of a run's output.
REPORT_BYTES=9000

timed() {
  local began=$SECONDS verdict=passed
  # A function that is called in a condition ignores `set -e`, so the step gets a process of its own.
  "$@" &
  wait $! || verdict=FAILED
  echo "== $1 $verdict in $((SECONDS - began)) s, at a load of $(cut -d' ' -f1 /proc/loadavg 2>/dev/null)"
  [[ $verdict == passed ]] || return 1
}

# With cores to spare, a group's steps run side by side, and each prints its output when it ends.
step() {
  local name=${1##*/}
  names+=("$name")
  if (($(nproc) < 16)); then
    timed "$@" 2>&1 | tee "$outputs/$name" &
    running[$!]=$name
    gather
    return
  fi
  (
    trap 'flock scripts cat "$outputs/$name"' EXIT
    timed "$@" >"$outputs/$name" 2>&1
  ) &
  running[$!]=$name
}

# Waits for the steps so far.
gather() {
  for job in "${!running[@]}"; do wait "$job" || failures+=("${running[$job]}"); done
  running=()
}

# The lines of an output that name a failure, and then its end, in about so many bytes.
digest() {
  local half=$(($2 / 2)) plain=$1.plain
  grep -avE '^ *(PASS|SLOW|Compiling|Checking|Downloaded) | ok$|^ *$|^ +([0-9]+: |at )' "$1" | cut -c1-400 >"$plain" || true
  grep -aE '^ *(FAIL|TIMEOUT|SIG[A-Z]+) \[|^(FAILED|ERROR) |^error' "$plain" | awk '!seen[$0]++' >"$1.named" || true
  grep -aE -A2 --no-group-separator ' panicked at ' "$plain" >>"$1.named" || true
  head -c "$half" "$1.named"
  printf '\n[...]\n'
  tail -c $(($2 - $(head -c "$half" "$1.named" | wc -c))) "$plain"
}

# Waits for the steps so far, says why any failed, and exits.
finish() {
  gather
  for name in "${failures[@]}"; do
    printf '\n======== %s ========\n' "$name"
    digest "$outputs/$name" $((REPORT_BYTES / ${#failures[@]}))
  done
  printf '\n======== Steps ========\n'
  df -h . "${TMPDIR:-/tmp}"
  for name in "${names[@]}"; do tail -1 "$outputs/$name" | cut -c1-200; done
  exit $((${#failures[@]} > 0))
}
