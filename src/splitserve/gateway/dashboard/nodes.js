// The coordinators, log nodes and gateways, and what to do about each node that has a problem.

import { createElement, setChildren } from "./dom.js";

const MAX_PROBLEM_COUNT = 6;

export function renderNodes({ nodes, coordinator }) {
  const cards = nodes
    .filter((node) => node.role !== "worker")
    .map((node) => createNode(node, coordinator));
  setChildren("nodes", ...cards);
}

export function listProblems({ nodes, reason, clock_skew: clockSkew }) {
  const problems = nodes
    .filter((node) => node.detail && !reason?.includes(node.detail))
    .map((node) => `${node.name}: ${node.detail}`);
  const omitted = problems.splice(MAX_PROBLEM_COUNT);
  if (omitted.length) problems.push(`and ${omitted.length} more`);
  return clockSkew ? [...problems, clockSkew] : problems;
}

function createNode({ name, role, address, state, detail, version }, activeName) {
  const label = role !== "coordinator" ? role : name === activeName ? "active" : "standby";
  return createElement(
    "div",
    { class: `node ${state}`, "data-name": name, title: `${address}\n${detail}`.trim() },
    createElement("strong", {}, name),
    createElement("span", {}, state.replace("_", " ")),
    createElement("small", {}, version ? `${label}, ${version}` : label),
  );
}
