# Runs a script's steps and prints their times. Source it, call `step` for each, and then `finish`.

running=()
failed=0
# Background jobs ignore Ctrl-C, so it is passed on to them as a termination.
trap "kill 0" INT

timed() {
  local began=$SECONDS
  # A function that is called in a condition ignores `set -e`, so the step gets a process of its own.
  "$@" &
  wait $! && echo "== $1 passed in $((SECONDS - began)) s" && return
  echo "== $1 FAILED after $((SECONDS - began)) s"
  return 1
}

# With cores to spare, steps run side by side, and each prints its output when it ends.
step() {
  if (($(nproc) < 16)); then
    timed "$@" &
    wait $! || failed=1
    return
  fi
  (
    output=$(mktemp)
    trap 'flock scripts cat "$output"; rm "$output"' EXIT
    timed "$@" >"$output" 2>&1
  ) &
  running+=($!)
}

# Waits for the steps so far, and exits if any failed.
finish() {
  for job in "${running[@]}"; do wait "$job" || failed=1; done
  running=()
  ((failed == 0)) || exit 1
}
