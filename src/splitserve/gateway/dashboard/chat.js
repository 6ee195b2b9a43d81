// The chat box. It marks stalls and worker failures at their positions in the answer.

import { fetchJson, streamChat } from "./api.js";
import { createElement, formatInteger, getElement, setChildren } from "./dom.js";

const MIN_STALL_MS = 100;
const STALL_FACTOR = 3; // Relative to the mean gap, so that a slow model has no stall per token.
const SCROLL_MARGIN_PX = 40;

const history = [];
let abortController = null; // Set while an answer is streaming.
let unreachableNames = [];
let isFollowing = true; // Whether the view stays at the end of the conversation.

export function initializeChat() {
  getElement("chat-form").addEventListener("submit", (event) => {
    event.preventDefault();
    if (abortController) return;
    sendMessage(getElement("prompt").value);
    getElement("prompt").value = "";
  });
  getElement("prompt").addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    getElement("chat-form").requestSubmit();
  });
  getElement("stop").addEventListener("click", () => abortController.abort());
  getElement("clear").addEventListener("click", clearChat);
  followConversation(getElement("messages"));
}

/** Only scrolling up ends the following. A resize, as when the banner appears, does not. */
function followConversation(list) {
  let previousTop = 0;
  list.addEventListener("scroll", () => {
    const isAtEnd = list.scrollHeight - list.scrollTop - list.clientHeight < SCROLL_MARGIN_PX;
    if (isAtEnd || list.scrollTop < previousTop) isFollowing = isAtEnd;
    previousTop = list.scrollTop;
  });
  new ResizeObserver(scrollToEnd).observe(list);
}

function scrollToEnd() {
  const list = getElement("messages");
  if (isFollowing) list.scrollTop = list.scrollHeight;
}

export function clearChat() {
  history.length = 0;
  setChildren("messages");
  setChildren("chat-status");
}

export function markFailures(workers) {
  const previousNames = unreachableNames;
  unreachableNames = workers.filter((worker) => !worker.is_reachable).map((worker) => worker.name);
  for (const name of unreachableNames) {
    if (abortController && !previousNames.includes(name)) markAnswer(`${name} unreachable`);
  }
}

/** The label is an attribute, so that it is not part of the answer's text. */
function markAnswer(label) {
  const answer = getElement("messages").lastChild;
  appendContent(answer, createElement("mark", { "data-label": label }));
}

async function sendMessage(text) {
  const question = { role: "user", content: text };
  const prompt = createElement("p", { class: "user" }, text);
  const answer = createElement("p", { class: "assistant" });
  getElement("retry")?.remove();
  isFollowing = true;
  appendContent(getElement("messages"), prompt, answer);
  setAbortController(new AbortController());
  try {
    await streamAnswer([...history, question], answer, abortController.signal);
    const content = answer.textContent;
    if (content) history.push(question, { role: "assistant", content });
  } catch (error) {
    showFailure(error, () => {
      prompt.remove();
      answer.remove();
      sendMessage(text);
    });
  }
  setAbortController(null);
}

function showFailure(error, retryMessage) {
  const button = createElement("button", { id: "retry", type: "button" }, "Retry");
  const alert = createElement("p", { role: "alert" }, error.message, button);
  button.addEventListener("click", () => {
    alert.remove();
    retryMessage();
  });
  appendContent(getElement("messages"), alert);
  setChildren("chat-status", "failed");
}

async function streamAnswer(messages, answer, signal) {
  const fields = { messages, max_tokens: getElement("max-tokens").valueAsNumber };
  const showRetry = (error) => setChildren("chat-status", `retrying: ${error.message}`);
  const measureStall = createStallDetector();
  let last = { id: null, position: 0 };
  setChildren("chat-status", "waiting");
  for await (const chunk of streamChat(fields, signal, showRetry)) {
    const stallMs = chunk.position > last.position ? measureStall() : 0;
    if (stallMs) markAnswer(`${formatInteger(stallMs)} ms`);
    appendContent(answer, chunk.choices[0].delta.content ?? "");
    setChildren("chat-status", `${formatInteger(chunk.position)} tokens, ${describeChunk(chunk)}`);
    last = chunk;
  }
  if (!signal.aborted) return;
  setChildren("chat-status", `${formatInteger(last.position)} tokens, stopped`);
  // The closed stream has already stopped the generation, so this request may fail.
  if (last.id) fetchJson(`v1/sessions/${last.id}/cancel`, { method: "POST" }).catch(() => {});
}

function describeChunk({ choices, status, reason }) {
  const finishReason = choices[0].stop_reason ?? choices[0].finish_reason;
  if (finishReason) return `finished (${finishReason})`;
  return status === "paused" ? `paused: ${reason}` : "streaming";
}

/** Returns a function to call per token, which returns the gap in ms if it is a stall, or 0. */
function createStallDetector() {
  let lastTime = null;
  let gapCount = 0;
  let gapSumMs = 0;
  return () => {
    const previousTime = lastTime;
    lastTime = performance.now();
    if (previousTime === null) return 0;
    const gapMs = lastTime - previousTime;
    const meanGapMs = gapCount ? gapSumMs / gapCount : gapMs;
    const thresholdMs = Math.max(MIN_STALL_MS, STALL_FACTOR * meanGapMs);
    gapCount += 1;
    gapSumMs += Math.min(gapMs, thresholdMs);
    return gapMs > thresholdMs ? gapMs : 0;
  };
}

function appendContent(parent, ...content) {
  parent.append(...content);
  scrollToEnd();
}

function setAbortController(controller) {
  abortController = controller;
  getElement("send").disabled = getElement("clear").disabled = controller !== null;
  getElement("stop").disabled = controller === null;
}
