// The grid of workers: a row of shards per group, with each shard's copies below it.

import { createElement, formatInteger, setChildren } from "./dom.js";

export function renderShards({ shards, workers }, restorations) {
  const unassigned = new Map(
    workers.map((worker) => [worker.name, createWorker(worker, restorations)]),
  );
  const groups = new Map();
  for (const shard of shards) {
    const copies = shard.workers.map((name) => unassigned.get(name));
    shard.workers.forEach((name) => unassigned.delete(name));
    groups.set(shard.group, [...(groups.get(shard.group) ?? []), createShard(shard, copies)]);
  }
  const rows = [...groups].map(([index, columns]) => createRow(`Group ${index}`, columns));
  if (unassigned.size) rows.push(createRow("Without a shard", unassigned.values()));
  setChildren("shards", ...rows.flat());
}

function createRow(title, columns) {
  return [createElement("h3", {}, title), createElement("div", { class: "row" }, ...columns)];
}

function createShard({ layers: [start, end] }, copies) {
  const title = end === start + 1 ? `Layer ${start}` : `Layers ${start}–${end - 1}`;
  if (!copies.length) copies.push(createElement("div", { class: "worker down" }, "no worker"));
  return createElement("div", { class: "shard" }, createElement("small", {}, title), ...copies);
}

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
