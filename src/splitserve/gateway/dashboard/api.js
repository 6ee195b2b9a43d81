// The gateway's HTTP API. Paths are relative, so the page also works under a proxy's path prefix.

const KEY_STORAGE_NAME = "splitserve-api-key";
const SILENCE_TIMEOUT_MS = 8000; // Longer than a gateway holds a request during an election.
const RETRY_INTERVAL_MS = 500;
const RETRY_TIMEOUT_MS = 60_000;
const RETRY_STATUSES = [429, 502, 503, 504];

export class ApiError extends Error {
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

export class ConnectionError extends Error {}

export const getApiKey = () => sessionStorage.getItem(KEY_STORAGE_NAME);
export const setApiKey = (key) => sessionStorage.setItem(KEY_STORAGE_NAME, key);

export async function fetchJson(path, { method = "GET", timeoutMs = SILENCE_TIMEOUT_MS } = {}) {
  const signal = AbortSignal.timeout(timeoutMs);
  const response = await sendRequest(path, { method, signal });
  return response.json().catch(throwConnectionError);
}

/** Yields each chunk of a chat completion once, and resumes after a broken connection. */
export async function* streamChat(fields, signal, onRetry) {
  const creation = {
    method: "POST",
    body: JSON.stringify({ ...fields, stream: true }),
    headers: {
      "Content-Type": "application/json",
      "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-"),
    },
  };
  let request = ["v1/chat/completions", creation];
  let failedAt = null;
  while (true) {
    try {
      for await (const chunk of readChunks(...request, signal)) {
        if (chunk.error) throw new ApiError(chunk.error.message);
        request = [`v1/sessions/${chunk.id}/stream?after=${chunk.position}`, {}];
        failedAt = null;
        yield chunk;
        if (chunk.choices[0].finish_reason) return;
      }
    } catch (error) {
      if (signal.aborted) return;
      failedAt ??= performance.now();
      const isTransient = error instanceof ConnectionError || RETRY_STATUSES.includes(error.status);
      if (!isTransient || performance.now() - failedAt > RETRY_TIMEOUT_MS) throw error;
      onRetry(error);
      await sleep(RETRY_INTERVAL_MS);
    }
  }
}

export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

/** The caller stops at the final chunk, so the end of the body is a `ConnectionError`. */
async function* readChunks(path, options, callerSignal) {
  const connection = new AbortController();
  const startTimer = () => setTimeout(() => connection.abort(), SILENCE_TIMEOUT_MS);
  let timer = startTimer();
  try {
    const signal = AbortSignal.any([callerSignal, connection.signal]);
    const response = await sendRequest(path, { ...options, signal });
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let partialLine = "";
    while (true) {
      const { value, done } = await reader.read().catch(throwConnectionError);
      if (done) throwConnectionError();
      clearTimeout(timer);
      timer = startTimer();
      const lines = (partialLine + value).split("\n");
      partialLine = lines.pop();
      for (const line of lines) {
        if (line.startsWith("data: {")) yield JSON.parse(line.slice("data: ".length));
      }
    }
  } finally {
    clearTimeout(timer);
    connection.abort();
  }
}

async function sendRequest(path, options) {
  const headers = { ...options.headers };
  if (getApiKey()) headers.Authorization = `Bearer ${getApiKey()}`;
  const request = new Request(path, { ...options, headers, cache: "no-store" });
  const response = await fetch(request).catch(throwConnectionError);
  if (response.ok) return response;
  const body = await response.json().catch(() => null); // A proxy's error may not be JSON.
  throw new ApiError(body?.error?.message ?? `HTTP status ${response.status}`, response.status);
}

function throwConnectionError(cause) {
  throw new ConnectionError("the gateway does not answer", { cause });
}
