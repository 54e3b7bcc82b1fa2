// The query box, and its plot.

import { $, call, element, show } from "./common.js";

const maxSeries = 50;
const maxTries = 4;
const pointsPerPlot = 360;
const margin = { left: 64, right: 12, top: 8, bottom: 22 };
const valueFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 6 });

// Successive hues lie a golden angle apart, so any number of them differ.
const color = (i) => `oklch(62% 0.16 ${250 + 137.5 * i})`;

function shape(tag, attributes, ...content) {
  const e = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) e.setAttribute(name, value);
  e.append(...content);
  return e;
}

function describe({ __name__: name = "", ...labels }) {
  return `${name}{${Object.entries(labels).map(([label, value]) => `${label}=${JSON.stringify(value)}`).join(", ")}}`;
}

// valueTicks returns about five round values that enclose the series' finite ones.
function valueTicks(result) {
  const values = result.flatMap((s) => s.values.map(([, v]) => Number(v))).filter(Number.isFinite);
  const [low, high] = values.length ? [Math.min(...values), Math.max(...values)] : [0, 0];
  const spread = Math.max(high - low, Math.abs(high) * 1e-9) || 1;
  const power = 10 ** Math.floor(Math.log10(spread / 5));
  const unit = power * ([1, 2, 5].find((m) => m * power * 5 >= spread) ?? 10);
  const first = Math.floor(low / unit);
  return Array.from({ length: Math.max(Math.ceil(high / unit) - first, 1) + 1 }, (_, i) => (first + i) * unit);
}

// outline returns the path of a series. It breaks at a missing or infinite point, and shows a lone one as a dot.
function outline(values, step, x, y) {
  let previous = -Infinity;
  return values.filter(([, v]) => Number.isFinite(Number(v))).map(([t, v]) => {
    const point = `${x(t).toFixed(1)} ${y(Number(v)).toFixed(1)}`;
    const command = t - previous > step * 1.5 ? `M${point}h0` : `L${point}`;
    previous = t;
    return command;
  }).join("");
}

function plot(result, { start, end, step }) {
  const svg = $("#query svg");
  const { width, height } = svg.getBoundingClientRect();
  const ticks = valueTicks(result);
  const scale = (from, to, a, b) => (v) => a + ((v - from) / (to - from)) * (b - a);
  const x = scale(start, end, margin.left, width - margin.right);
  const y = scale(ticks[0], ticks.at(-1), height - margin.bottom, margin.top);
  const moment = (t) => new Date(t * 1000).toLocaleString([], { dateStyle: "short", timeStyle: "short" });
  svg.replaceChildren(
    ...ticks.flatMap((v) => [
      shape("line", { x1: x(start), x2: x(end), y1: y(v), y2: y(v) }),
      shape("text", { x: margin.left - 6, y: y(v) + 4, "text-anchor": "end" }, valueFormat.format(v)),
    ]),
    ...["start", "middle", "middle", "middle", "end"].map((anchor, i) => {
      const t = start + ((end - start) * i) / 4;
      return shape("text", { x: x(t), y: height - 4, "text-anchor": anchor }, moment(t));
    }),
    ...result.map((s, i) =>
      shape("path", { d: outline(s.values, step, x, y), stroke: color(i) }, shape("title", {}, describe(s.metric)))),
  );
  $("#query figcaption").replaceChildren(...result.map((s, i) => {
    const dot = element("span", "dot");
    dot.style.background = color(i);
    return element("div", "", dot, `${describe(s.metric)} = ${s.values.at(-1)[1]}`);
  }));
}

// ask runs a query again with a longer look-back while the server says that some series are too sparse for it.
// The interval that it names is only the least that they can have, and a minute more allows for jitter.
async function ask(parameters) {
  for (let tries = 1, lookback = {}; ; tries++) {
    const answer = await call("POST", "api/v1/query_range", new URLSearchParams({ ...parameters, ...lookback }));
    if (!answer.sparse_seconds || tries === maxTries) return { ...answer, lookback: lookback.lookback_delta };
    lookback = { lookback_delta: `${Math.round(answer.sparse_seconds / 60) + 1}m` };
  }
}

$("#query form").onsubmit = async (event) => {
  event.preventDefault();
  const { query, hours, end: ending } = event.target.elements;
  const [message, figure, button] = [$("#query p"), $("#query figure"), $("#query button")];
  const step = (hours.value * 3600) / pointsPerPlot;
  const end = Math.floor((ending.value ? new Date(ending.value) : new Date()) / 1000);
  const range = { start: end - step * pointsPerPlot, end, step };
  const began = performance.now();
  button.disabled = true;
  message.className = "quiet";
  show(message, "Running…");
  try {
    const { data: { result }, warnings = [], infos = [], lookback } = await ask({ query: query.value, limit: maxSeries, ...range });
    if (lookback) infos.push(`Each point looks back ${lookback}, since some series report seldom.`);
    figure.hidden = result.length === 0;
    plot(result, range);
    const summary = `${result.length} series in ${Math.round(performance.now() - began)} ms`;
    show(message, [summary, ...warnings, ...infos].join("\n"));
  } catch (error) {
    figure.hidden = true;
    message.className = "bad";
    show(message, error.message);
  }
  button.disabled = false;
};
