// Polls the gateway and renders the page. Asks for an API key when the gateway requires one.

import { ApiError, ConnectionError, fetchJson, getApiKey, setApiKey, sleep } from "./api.js";
import { renderChart } from "./chart.js";
import { clearChat, initializeChat, markFailures } from "./chat.js";
import { createElement, formatInteger, getElement, setChildren } from "./dom.js";
import { listProblems, renderNodes } from "./nodes.js";
import { renderShards } from "./shards.js";

const POLL_INTERVAL_MS = 500;
const POLL_TIMEOUT_MS = 1500; // A gateway answers these requests from its memory.

const main = document.querySelector("main");

async function refreshPage() {
  try {
    const status = await fetchJson("status", { timeoutMs: POLL_TIMEOUT_MS });
    const activity = await fetchJson("activity", { timeoutMs: POLL_TIMEOUT_MS });
    getElement("key-form").hidden = true;
    main.hidden = false;
    main.classList.toggle("stale", status.coordinator === null);
    renderState(status.state, status.reason, activity.recovery, listProblems(status));
    renderSummary(status, activity.gauges);
    renderShards(status, activity.restorations);
    renderNodes(status);
    renderTraffic(activity);
    renderEvents(activity.events);
    markFailures(status.workers);
  } catch (error) {
    if (!(error instanceof ApiError || error instanceof ConnectionError)) throw error;
    if (error.status === 401) return requestApiKey();
    main.classList.add("stale");
    renderState("disconnected", error.message, "the values below are the last known");
  }
}

async function requestApiKey() {
  const [form, input] = [getElement("key-form"), getElement("key")];
  renderState("locked");
  setChildren("summary");
  clearChat();
  main.hidden = true;
  form.hidden = false;
  getElement("key-error").hidden = !getApiKey();
  input.focus();
  await new Promise((resolve) => form.addEventListener("submit", resolve, { once: true }));
  setApiKey(input.value.trim());
  form.reset();
}

function renderState(state, reason, recovery, problems = []) {
  document.title = `${state} · splitserve`;
  getElement("state").className = state;
  getElement("problem").className = state === "healthy" ? "warning" : state;
  getElement("problem").hidden = !reason && !problems.length;
  setChildren("state", state);
  setChildren("reason", reason ?? "");
  setChildren("recovery", recovery ?? "");
  setChildren("remedies", ...problems.map((text) => createElement("li", {}, text)));
}

function renderSummary(status, gauges) {
  const usage = gauges.kv_cache_usage_perc;
  const values = {
    Model: status.model,
    Coordinator: status.coordinator,
    "Log leader": status.log_leader,
    Epoch: status.epoch,
    Evictions: status.eviction_count,
    Running: gauges.num_requests_running,
    Waiting: gauges.num_requests_waiting,
    "KV in use": usage === undefined ? null : `${formatInteger(100 * usage)}%`,
  };
  const items = Object.entries(values).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value ?? "–")),
  );
  setChildren("summary", ...items);
}

function renderTraffic({ samples, time }) {
  const [rates, gaps] = [[], []];
  for (const sample of samples) {
    const point = { ageS: time - sample.time, state: sample.state };
    rates.push({ ...point, line: sample.tokens_per_s });
    const stallS = Math.max(sample.longest_stall_s, sample.ongoing_stall_s);
    gaps.push({ ...point, line: 1000 * sample.mean_gap_s, bar: 1000 * stallS });
  }
  const stallMs = Math.max(0, ...gaps.map((point) => point.bar));
  setChildren("rate", formatInteger(rates.at(-1)?.line ?? 0));
  const worst = stallMs ? `worst ${formatInteger(stallMs)}` : "no stall";
  const ongoingS = samples.at(-1)?.ongoing_stall_s;
  setChildren("stall", ongoingS ? `stalled for ${formatInteger(1000 * ongoingS)}` : worst);
  renderChart("rate-chart", rates);
  renderChart("stall-chart", gaps);
}

function renderEvents(events) {
  const items = events.map(({ time, severity, message }) => {
    const date = new Date(1000 * time);
    const clock = createElement("time", { title: date }, date.toLocaleTimeString("en-GB"));
    return createElement("li", { class: severity }, clock, createElement("span", {}, message));
  });
  setChildren("events", ...items.reverse());
}

getElement("key-form").addEventListener("submit", (event) => event.preventDefault());
initializeChat();
while (true) {
  await refreshPage();
  await sleep(POLL_INTERVAL_MS);
}
