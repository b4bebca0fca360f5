// @ts-check
// Draws the live plots as SVG.

import {
  createElement, createHeading, createPartialMark, createSvgElement, formatNumber, getElement, updateChildren,
} from "./dom.js";

/**
 * @typedef {import("./model.js").Sample} Sample
 * @typedef {{label: string, color: string, isMaximum?: boolean, getValue: (sample: Sample) => number | undefined}} Series
 *
 * @typedef {object} Plot
 * @property {string} id The element that holds the plot.
 * @property {string} title
 * @property {string} unit
 * @property {Series[]} series
 * @property {number} minScale The axis reaches at least this value.
 * @property {{value: number, label: string}} [limit] Drawn if the axis reaches it.
 *
 * @typedef {{getX: (timeMs: number) => number, getY: (value: number) => number}} Projection
 */

const WINDOW_MS = 120_000;
// Samples further apart than this are not joined: nothing is known about the time between them.
const MAX_GAP_MS = 5000;
// The axis exceeds the highest value by at least this factor.
const HEADROOM = 1.05;
const HEIGHT = 140;
const MARGIN = { top: 14, right: 2, bottom: 20, left: 44 };

/** @type {Plot[]} */
const PLOTS = [
  {
    id: "write-plot",
    title: "Writes",
    unit: "per second",
    minScale: 10,
    series: [
      { label: "acknowledged", color: "primary", getValue: (sample) => sample.rates?.write_count },
      { label: "refused", color: "bad", getValue: (sample) => sample.rates?.refused_count },
      { label: "unknown", color: "warning", getValue: (sample) => sample.rates?.unknown_outcome_count },
    ],
  },
  {
    id: "latency-plot",
    title: "Commit latency",
    unit: "milliseconds",
    minScale: 1,
    limit: { value: 20, label: "20 ms target" },
    series: [
      { label: "p50", color: "primary", getValue: (sample) => sample.commitP50Ms },
      { label: "p99, slowest node", color: "secondary", isMaximum: true, getValue: (sample) => sample.commitP99Ms },
    ],
  },
  {
    id: "age-plot",
    title: "Unflushed age",
    unit: "seconds",
    minScale: 6,
    limit: { value: 5, label: "5 s limit" },
    series: [{
      label: "oldest write held only in memory", color: "primary", isMaximum: true,
      getValue: (sample) => sample.unflushedAgeMs / 1000,
    }],
  },
];

/**
 * Returns a round number that is at least value, and whose half is round too.
 * @param {number} value
 * @returns {number}
 */
function roundScaleUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 3, 4, 6, 8].find((factor) => factor * magnitude >= value) ?? 10);
}

/**
 * @param {Series} series
 * @param {Sample[]} samples
 * @param {Projection} projection
 * @returns {SVGElement}
 */
function createLine(series, samples, { getX, getY }) {
  let path = "";
  let previousTimeMs = -Infinity;
  for (const sample of samples) {
    const value = series.getValue(sample);
    if (value === undefined) continue;
    path += `${sample.timeMs - previousTimeMs > MAX_GAP_MS ? "M" : "L"}${getX(sample.timeMs).toFixed(1)} ${getY(value).toFixed(1)}`;
    previousTimeMs = sample.timeMs;
  }
  return createSvgElement("path", { d: path, class: `line ${series.color}` });
}

/**
 * @param {Plot} plot
 * @param {Sample[]} samples
 * @param {number} nowMs
 * @returns {SVGElement}
 */
function createChart(plot, samples, nowMs) {
  const width = getElement(plot.id).firstElementChild?.clientWidth ?? 400;
  const right = width - MARGIN.right;
  const values = plot.series.flatMap((series) => samples.map((sample) => series.getValue(sample) ?? 0));
  const scale = roundScaleUp(Math.max(plot.minScale, HEADROOM * Math.max(...values)));
  /** @type {Projection} */
  const projection = {
    getX: (timeMs) => right - ((nowMs - timeMs) / WINDOW_MS) * (right - MARGIN.left),
    getY: (value) => MARGIN.top + (1 - value / scale) * (HEIGHT - MARGIN.top - MARGIN.bottom),
  };
  const chart = createSvgElement("svg", { viewBox: `0 0 ${width} ${HEIGHT}`, height: HEIGHT, role: "img", "aria-label": plot.title });
  /** @type {(value: number, className: string) => void} */
  const addRule = (value, className) =>
    chart.append(createSvgElement("path", { d: `M${MARGIN.left} ${projection.getY(value)}H${right}`, class: className }));
  /** @type {(text: string, x: number, y: number, anchor: string) => void} */
  const addLabel = (text, x, y, anchor) => chart.append(createSvgElement("text", { x, y, "text-anchor": anchor }, text));

  samples.forEach((sample, index) => {
    if (sample.missingCount === 0 || index === 0) return;
    const x = projection.getX(samples[index - 1].timeMs);
    const size = { width: projection.getX(sample.timeMs) - x, height: projection.getY(0) - MARGIN.top };
    chart.append(createSvgElement("rect", { x, y: MARGIN.top, ...size, class: "partial warning" }));
  });
  for (const value of [0, scale / 2, scale]) {
    addRule(value, "grid");
    addLabel(value.toLocaleString("en", { notation: "compact" }), MARGIN.left - 8, projection.getY(value) + 4, "end");
  }
  addLabel("2 min ago", MARGIN.left, HEIGHT - 4, "start");
  addLabel("1 min ago", projection.getX(nowMs - WINDOW_MS / 2), HEIGHT - 4, "middle");
  addLabel("now", right, HEIGHT - 4, "end");
  if (plot.limit && plot.limit.value <= scale) {
    addRule(plot.limit.value, "limit");
    addLabel(plot.limit.label, MARGIN.left + 4, projection.getY(plot.limit.value) - 4, "start");
  }
  chart.append(...plot.series.map((series) => createLine(series, samples, projection)).reverse());
  return chart;
}

/**
 * @param {Sample[]} allSamples
 * @param {number} nowMs
 */
export function renderPlots(allSamples, nowMs) {
  const samples = allSamples.filter((sample) => nowMs - sample.timeMs <= WINDOW_MS);
  const newest = samples.at(-1);
  const missingCount = newest?.missingCount ?? 0;
  for (const plot of PLOTS) {
    const legend = plot.series.map((series) => {
      const value = newest && series.getValue(newest);
      const prefix = missingCount > 0 && series.isMaximum ? "≥\u00a0" : "";
      return createElement("div", "figure",
        createElement("strong", "", value === undefined ? "–" : prefix + formatNumber(value)),
        createElement("span", `key ${series.color}`, series.label));
    });
    updateChildren(plot.id, createHeading(plot.title, plot.unit), createElement("div", "figures", ...legend),
      createChart(plot, samples, nowMs), ...createPartialMark(missingCount));
  }
}
