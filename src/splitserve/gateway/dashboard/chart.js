// A time series as a line with optional bars, over bands that show the cluster's state.

import { createSvgElement, formatInteger, getElement, setChildren } from "./dom.js";

const WINDOWS_S = [40, 60, 120]; // The shortest that holds the points is used.
const TIME_TICK_COUNT = 4;
const MARGIN = { left: 46, right: 14, top: 8, bottom: 20 };

/** Each point has `ageS`, `state`, `line` and optionally `bar`. The oldest comes first. */
export function renderChart(id, allPoints) {
  const points = allPoints.filter((point) => point.ageS + 1 < WINDOWS_S.at(-1));
  const windowS = WINDOWS_S.find((lengthS) => (points[0]?.ageS ?? 0) + 1 < lengthS);
  const { width, height } = getElement(id).getBoundingClientRect();
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const limit = roundAxisLimit(Math.max(10, ...points.flatMap(({ line, bar = 0 }) => [line, bar])));
  const getX = (ageS) => right - (ageS / windowS) * (right - MARGIN.left);
  const getY = (value) => bottom - (value / limit) * (bottom - MARGIN.top);
  const shapes = [];
  const addPath = (name, d) => shapes.push(createSvgElement("path", { class: name, d }));
  const addLabel = (x, y, anchor, text) =>
    shapes.push(createSvgElement("text", { x, y, "text-anchor": anchor }, text));

  for (const value of [0, limit / 2, limit]) {
    addPath("grid", `M${MARGIN.left},${getY(value)}H${right}`);
    addLabel(MARGIN.left - 6, getY(value) + 4, "end", formatInteger(value));
  }
  for (let ageS = 0; ageS <= windowS; ageS += windowS / TIME_TICK_COUNT) {
    addLabel(getX(ageS), height - 4, "middle", ageS ? `−${ageS} s` : "now");
  }
  points.forEach(({ ageS, state, bar }, index) => {
    const startX = getX(points[index - 1]?.ageS ?? ageS + 1);
    const getOutline = (value) => `M${startX},${bottom}V${getY(value)}H${getX(ageS)}V${bottom}Z`;
    if (state !== "healthy") addPath(`band ${state}`, getOutline(limit));
    if (bar) addPath("bar", getOutline(bar));
  });
  if (points.length) {
    const vertices = points.map((point) => `${getX(point.ageS)},${getY(point.line)}`);
    addPath("line", `M${vertices.join("L")}`);
  }
  setChildren(id, ...shapes);
}

function roundAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}
