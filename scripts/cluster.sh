# A small cluster for a script. Source it, set `program`, and call `on_a_cluster`. PORT is where it serves its API.

unset "${!TIDEMARK_@}"
export TIDEMARK_URL=http://127.0.0.1:${PORT:-7480}

# A program that counts its branches keeps the counts only where it runs as a node.
client() { LLVM_PROFILE_FILE=/dev/null "$program" "$@"; }

# Runs a command beside an empty cluster of its own. The command may keep files in $folder until it ends.
on_a_cluster() (
  if client status &>/dev/null; then
    echo "Another cluster answers at $TIDEMARK_URL. Set PORT to a free port." >&2
    exit 1
  fi
  folder=$(mktemp -d)
  "$program" up --dir "$folder/cluster" --http "${TIDEMARK_URL#http://}" --replicas 1 &
  cluster=$!
  trap 'kill $cluster && wait $cluster || true; rm -r "$folder"' EXIT
  until client status &>/dev/null; do
    kill -0 $cluster
    sleep 1
  done
  "$@"
)
