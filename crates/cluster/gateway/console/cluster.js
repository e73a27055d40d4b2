// The cluster view: whether search works, each index's lag and each node's state, kept current.

import { INDEXES, call } from "./api.js";
import { byId, count, duration, element, folded, notice, table, time } from "./dom.js";
import { STALE_MS } from "./freshness.js";

const REFRESH_MS = 1000;
/** A gateway that has frozen must not leave the last good news on the page. */
const PATIENCE_MS = 5000;
/** As in the example alerts. */
const LOW_DISK = 0.15;
const LAGGING_MS = 10_000;
/** Past this, a gateway sheds searches. */
const CROWDED_MS = 90;
const DURING_AN_OUTAGE =
  " Searches and citations' links can't be opened until it returns. Leave this tab open, and it will say when. If that takes more than a few minutes, tell your operator.";
const WHILE_BEHIND = " The newest filings may be missing, so check the time above your results before you rely on them. Tell your operator:";
const WHILE_WEAKENED = " You can go on searching and citing. Your operator should know:";

export async function watchCluster(leaving) {
  for (const id of ["verdict", "figures"]) byId(id).replaceChildren();
  while (!leaving.aborted) {
    const [status, trial] = await Promise.allSettled([call("v1/status", undefined, PATIENCE_MS), trySearch()]);
    if (leaving.aborted) return;
    const said = verdict(status, trial);
    if (said.textContent !== byId("verdict").textContent) {
      if (byId("verdict").querySelector("details[open]")) said.querySelector("details")?.setAttribute("open", "");
      byId("verdict").replaceChildren(said);
    }
    const isCopying = !getSelection().isCollapsed && byId("figures").contains(getSelection().anchorNode);
    if (!isCopying || !status.value) byId("figures").replaceChildren(...(status.value ? figures(status.value) : []));
    await new Promise((resume) => setTimeout(resume, REFRESH_MS));
  }
}

/** Returns a real search's answer, or nothing if the key may not search and the gateway is ready. */
async function trySearch() {
  await call("readyz", undefined, PATIENCE_MS);
  return call("v1/search", { text: "tidemark", keyword_only: true, limit: 1 }, PATIENCE_MS).catch((error) => {
    if (error.code !== "forbidden") throw error;
  });
}

function verdict(status, trial) {
  // The key's form says why.
  if (status.reason?.needsKey) return element("span", {});
  if (status.reason && !status.reason.code) return notice("error", status.reason.message);
  const failure = trial.reason ?? status.reason;
  // This tab is the status.
  const cause = failure?.message.replace(/; see \/v1\/status$/, "");
  if (failure) return notice("error", element("strong", {}, "Search is not working."), DURING_AN_OUTAGE, folded("For your operator", `The cause: ${cause}.`));
  const troubles = [...troublesOf(status.value, trial.value)];
  if (!troubles.length) return notice("success", element("strong", {}, "Search is working."));
  const list = element("ul", {}, ...troubles.map((trouble) => element("li", {}, trouble)));
  const isBehind = INDEXES.some((name) => trial.value?.stages[name].staleness_ms > STALE_MS || status.value.indexes[name].throttled);
  return notice("warning", element("strong", {}, "Search is working."), isBehind ? WHILE_BEHIND : WHILE_WEAKENED, list);
}

const isLowOnDisk = (node) => node.disk_free_bytes < LOW_DISK * node.disk_total_bytes;

/** Staleness is the age of the oldest of three times. Only the last has to do with the table's lag. */
function causeOfStaleness({ missing_since, source_time, commit_time }) {
  const causes = [
    [missing_since, "it has not been sent a filing that another index has, and searches leave that filing out"],
    [source_time, "its slowest writer has not sent the latest changes, so results may lack them"],
    [commit_time, "what it has saved since can't be searched yet"],
  ];
  const [[, cause]] = causes.filter(([since]) => since).sort(([a], [b]) => Date.parse(a) - Date.parse(b));
  return cause;
}

function* troublesOf({ indexes, nodes, zone_shortfalls, documents_to_resplit, resplit_lacks_room, split }, answer) {
  if (split) yield `The partitions are being split, from ${split.from} to ${split.to}.`;
  if (documents_to_resplit) {
    const state = resplit_lacks_room ? "wait for free disk to rebuild" : "are rebuilding";
    yield `Shards ${state} the keyword index after an upgrade: ${documents_to_resplit.toLocaleString("en")} rows left.`;
  }
  for (const name of INDEXES) {
    const stage = answer?.stages[name];
    if (stage?.staleness_ms > STALE_MS) yield `The ${name} index is ${duration(stage.staleness_ms)} behind: ${causeOfStaleness(stage)}.`;
    if (indexes[name].throttled) yield `The ${name} index is refusing new filings: ${indexes[name].throttled_because}.`;
  }
  const kinds = [
    ["down", (node) => node.state === "down"],
    ["catching up", (node) => node.state === "catching_up"],
    ["short of disk", isLowOnDisk],
  ];
  for (const [kind, isSo] of kinds) {
    const found = nodes.filter(isSo);
    if (found.length) yield found.length === 1 ? `${found[0].address} is ${kind}.` : `${found.length} nodes are ${kind}.`;
  }
  for (const { partition, zones, wanted } of zone_shortfalls) {
    yield `${partition === null ? "The voters are" : `Partition ${partition} is`} ready in ${zones} of ${wanted} zones.`;
  }
}

const toned = (className, text) => element("span", { className }, text);
const delay = (ms, most) => (ms === null ? null : toned(ms > most ? "bad" : "", duration(ms)));
const gigabytes = (bytes) => `${(bytes / 1e9).toLocaleString("en", { maximumFractionDigits: 1 })} GB`;

function putsOf(index, nodes) {
  const voters = nodes.filter((node) => node.voter);
  const hasMajority = 2 * voters.filter((node) => node.state !== "down").length > voters.length;
  if (!index.leader || !hasMajority) return toned("bad", "refused");
  return index.throttled ? toned("bad", "throttled") : "taken";
}

function indexRow(name, index, nodes) {
  const [slowest] = index.writers.toSorted((a, b) => a.complete_through.localeCompare(b.complete_through));
  return [
    name,
    count(index.documents),
    index.saved_commit,
    index.readable_commit,
    delay(index.lag_ms, LAGGING_MS),
    time(index.source_time),
    slowest?.name,
    putsOf(index, nodes),
    index.leader ?? toned("bad", "none"),
  ];
}

function nodeRow(node) {
  const drain = node.drained ? ", drained" : node.draining ? ", draining" : "";
  const room = node.disk_total_bytes && `${gigabytes(node.disk_free_bytes)} of ${gigabytes(node.disk_total_bytes)}`;
  return [
    node.address,
    node.voter ? `${node.role}, voter` : node.role,
    node.partition,
    node.zone,
    node.version,
    toned(node.state === "ready" ? "good" : "bad", node.state.replace("_", " ") + drain),
    delay(node.lag_ms, LAGGING_MS),
    delay(node.queue_wait_ms, CROWDED_MS),
    delay(node.delay_ms && Math.ceil(node.delay_ms), CROWDED_MS),
    room && toned(isLowOnDisk(node) ? "bad" : "", room),
    node.warnings && toned("doubtful", count(node.warnings)),
  ];
}

function figures({ indexes, nodes }) {
  const trouble = (node) => (node.state !== "ready" ? 2 : Number(isLowOnDisk(node) || node.lag_ms > LAGGING_MS));
  const troubleFirst = (a, b) => trouble(b) - trouble(a) || a.role.localeCompare(b.role) || a.partition - b.partition;
  return [
    element("p", { className: "facts" }, "The figures below are for your operator."),
    element("h2", {}, "Indexes"),
    table(
      ["Index", "Documents", "Saved commit", "Readable commit", "Lag once saved", "Source time", "Slowest writer", "Puts", "Leader"],
      INDEXES.map((name) => indexRow(name, indexes[name], nodes)),
    ),
    element("h2", {}, `Nodes: ${nodes.filter((node) => node.state === "ready").length} of ${nodes.length} ready`),
    table(
      ["Address", "Role", "Partition", "Zone", "Version", "State", "Lag", "Queue", "Search delay", "Disk free", "Warnings in its log"],
      nodes.toSorted(troubleFirst).map(nodeRow),
    ),
  ];
}
