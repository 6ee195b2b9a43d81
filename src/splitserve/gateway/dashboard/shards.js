// The grid of workers: a row of shards per group, with each shard's copies below it.

import { createElement, formatInteger, setChildren } from "./dom.js";

export function renderShards({ shards, workers }, restorations) {
  const byName = new Map(workers.map((worker) => [worker.name, worker]));
  const unassigned = new Map(
    workers.map((worker) => [worker.name, createWorker(worker, restorations)]),
  );
  const groups = new Map();
  for (const shard of mergeRingShards(shards)) {
    const copies = shard.workers.map((name) => createWorker(byName.get(name), restorations));
    shard.workers.forEach((name) => unassigned.delete(name));
    groups.set(shard.group, [...(groups.get(shard.group) ?? []), createShard(shard, copies)]);
  }
  const rows = [...groups].map(([index, columns]) => createRow(`Group ${index}`, columns));
  if (unassigned.size) rows.push(createRow("Running no layers", unassigned.values()));
  setChildren("shards", ...rows.flat());
}

// A ring's workers each hold many ranges, so only the worker that runs a range gets a card.
function mergeRingShards(shards) {
  const names = shards.flatMap((shard) => shard.workers);
  if (new Set(names).size === names.length) return shards;
  const stages = [];
  for (const { group, layers, workers } of shards) {
    const last = stages.at(-1);
    if (last?.group === group && last.workers[0] === workers[0]) last.layers[1] = layers[1];
    else stages.push({ group, layers: [...layers], workers: workers.slice(0, 1), backups: [] });
    stages.at(-1).backups.push({ layers, names: workers.slice(1) });
  }
  return stages;
}

function createRow(title, columns) {
  return [createElement("h3", {}, title), createElement("div", { class: "row" }, ...columns)];
}

function createShard({ index, layers, backups }, copies) {
  const range = formatLayers(layers);
  const label = backups
    ? `${range.includes("–") ? "Layers" : "Layer"} ${range}`
    : `Shard ${index}: layers ${range}`;
  const title = createElement("small", {}, label);
  const notes = (backups ?? []).map((backup) => {
    const names = createElement("span", {}, backup.names.join(", ") || "none");
    return createElement("small", {}, `Backup ${formatLayers(backup.layers)}: `, names);
  });
  if (!copies.length) copies.push(createElement("div", { class: "worker down" }, "no worker"));
  return createElement("div", { class: "shard" }, title, ...copies, ...notes);
}

const formatLayers = ([start, end]) => (end === start + 1 ? `${start}` : `${start}–${end - 1}`);

function createWorker({ name, address, state, detail, lag_tokens: lagTokens }, restorations) {
  const restoration = ["loading", "restoring"].includes(state) ? restorations[name] : undefined;
  const remaining = restoration?.remaining_s ? `, ${Math.ceil(restoration.remaining_s)} s` : "";
  const hasLag = ["healthy", "suspect", "restoring", "draining"].includes(state);
  const card = createElement(
    "div",
    { class: `worker ${state}`, "data-name": name, title: `${address}\n${detail}`.trim() },
    createElement("strong", {}, name),
    createElement("span", {}, state + remaining),
    createElement("small", {}, hasLag ? `KV lag ${formatInteger(lagTokens)}` : detail || address),
  );
  if (restoration) {
    const attributes = { value: restoration.progress, "aria-label": state };
    card.append(createElement("progress", attributes));
  }
  return card;
}
