// @ts-check
// The report's data, and small tools for building the page. Text from the run only ever becomes text nodes.
"use strict";

/** @typedef {(number | null)[]} Series One value for each second from time zero. */
/** @typedef {Node | string | false | undefined} Child */
/** @typedef {Record<string, string | number>} Attributes */

/** As lab/report/report.hpp describes it. */
const report = JSON.parse(document.getElementById("report")?.textContent ?? "");

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  for (const child of children) if (child) element.append(child);
  return element;
}

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => HTMLElement} */
const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => SVGElement} */
const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(rows: Child[][], head?: string[]) => HTMLElement} */
const table = (rows, head) =>
  html("table", {},
    head && html("tr", {}, ...head.map((cell) => html("th", {}, cell))),
    ...rows.map((row) => html("tr", {}, ...row.map((cell) => html("td", {}, cell)))));

const NONE = "–";

/** @type {(share?: number | null) => string} Rounded down, so that 100% means all. */
const percent = (share) => (share == null ? NONE : `${(Math.floor(share * 1e4 + 1e-6) / 100).toFixed(2)}%`);

/** @type {(value?: number | null, unit?: string) => string} */
const whole = (value, unit = "") => (value == null ? NONE : Math.round(value).toLocaleString("en") + unit);

/** @type {(value: number) => string} */
const compact = (value) => new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format(value);

/** @type {(count: number, noun: string) => string} */
const counted = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @type {(series: Series) => number} */
const highest = (series) => series.reduce((/** @type {number} */ most, value) => Math.max(most, value ?? 0), 0);

/** @type {[string, string][]} */
const PROMISES = [
  ["exactly_once", "Exactly once, in order"],
  ["rules", "Rules within 2 s"],
  ["cap", "The cap, explicit refusal"],
  ["hidden_origin", "Origins stay hidden"],
  ["survival", "Connections survive"],
];
