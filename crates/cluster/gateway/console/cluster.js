// The cluster view: each index's lag and each node's state, kept current.

import { INDEXES, call } from "./api.js";
import { byId, duration, element, notice, table, time } from "./dom.js";

const REFRESH_MS = 1000;

export async function watchCluster(leaving) {
  while (!leaving.aborted) {
    const parts = await call("v1/status").then(describe, (error) => [notice("error", error.message)]);
    byId("cluster").replaceChildren(...parts);
    await new Promise((resume) => setTimeout(resume, REFRESH_MS));
  }
}

const badge = (good, text) => element("span", { className: good ? "good" : "bad" }, text);

function describe({ indexes, nodes }) {
  const indexRow = (name) => {
    const index = indexes[name];
    const puts = badge(!index.throttled, index.throttled ? "throttled" : "taken");
    const commits = [index.saved_commit, index.readable_commit];
    return [name, index.documents.toLocaleString(), ...commits, duration(index.lag_ms), time(index.source_time), puts, index.leader];
  };
  const nodeRow = (node) => {
    const drain = node.drained ? ", drained" : node.draining ? ", draining" : "";
    const state = badge(node.state === "ready", node.state.replace("_", " ") + drain);
    return [node.address, node.role, node.partition, node.zone, state];
  };
  const troubleFirst = (a, b) =>
    (a.state === "ready") - (b.state === "ready") || a.role.localeCompare(b.role) || a.partition - b.partition;
  return [
    element("h2", {}, "Indexes"),
    table(["Index", "Documents", "Saved commit", "Readable commit", "Lag", "Source time", "Puts", "Leader"], INDEXES.map(indexRow)),
    element("h2", {}, `Nodes: ${nodes.filter((node) => node.state === "ready").length} of ${nodes.length} ready`),
    table(["Address", "Role", "Partition", "Zone", "State"], nodes.toSorted(troubleFirst).map(nodeRow)),
  ];
}
