// Small pieces that the panels are made of. Text from the API only ever becomes a text node.

/** @typedef {Node | string} Content */

/** @param {string} tag @param {string} classes @param {...Content} children */
export function html(tag, classes, ...children) {
  const element = document.createElement(tag);
  if (classes) element.className = classes;
  element.append(...children);
  return element;
}

/** @param {string} tag @param {Record<string, string | number>} attributes @param {...Content} children */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @param {string} id @param {...Content} children */
export function fill(id, ...children) {
  document.getElementById(id)?.replaceChildren(...children);
}

/** @param {string[]} header @param {Content[][]} rows */
export function table(header, rows) {
  if (rows.length === 0) return html("p", "faint", "None.");
  /** @param {string} tag @param {Content[]} cells */
  const row = (tag, cells) => html("tr", "", ...cells.map((cell) => html(tag, "", cell)));
  return html("table", "", row("th", header), ...rows.map((cells) => row("td", cells)));
}

/**
 * The colour of something that is this full.
 * @param {number} share
 */
export function tone(share) {
  return share > 1 ? "bad" : share > 0.85 ? "warn" : "good";
}

/** @param {number} share @param {string} colour */
export function bar(share, colour = tone(share)) {
  const level = html("div", "");
  level.style.width = `${Math.min(100, 100 * share)}%`;
  return html("div", `bar ${colour}`, level);
}

/** @param {number[]} ages In seconds. @param {number[]} values @param {number} span The age at the left edge. @param {number} top @param {string} colour */
export function graph(ages, values, span, top, colour) {
  const points = values.map((value, index) => `${(span - ages[index]).toFixed(0)},${(1 - value / top).toFixed(3)}`);
  return svg("svg", { viewBox: `0 -0.1 ${span} 1.2`, preserveAspectRatio: "none", class: colour || "good" },
    svg("polyline", { points: points.join(" ") }));
}

/**
 * The longest that is measured is 10 s.
 * @param {number} seconds
 */
export function wait(seconds) {
  return seconds >= 10 ? "over 10 s" : seconds >= 1 ? `${seconds.toFixed(1)} s` : `${Math.round(1000 * seconds)} ms`;
}

/**
 * 1234567 becomes "1.23 M".
 * @param {number} value
 */
export function si(value, unit = "") {
  const step = Math.min(4, Math.max(0, Math.floor(Math.log10(value || 1) / 3)));
  const digits = step === 0 ? Number(value.toFixed(value < 10 ? 1 : 0)) : Number((value / 1000 ** step).toPrecision(3));
  return `${digits} ${["", "k", "M", "G", "T"][step]}${unit}`.trim();
}

/** @param {number} share */
export function percent(share, decimals = 0) {
  return `${(100 * share).toFixed(decimals)}%`;
}

/** @template T @param {T[]} items @param {(item: T) => number} value */
export function sum(items, value) {
  return items.reduce((total, item) => total + value(item), 0);
}
