// The top of the page: what each service's clients get, and what is being kept from them.

import { fill, graph, html, percent, si, wait } from "./draw.js";

/** @typedef {import("./main.js").View} View */
/**
 * A graph is at least `least` high, so that noise looks small.
 * @typedef {{format: (value: number) => string, least: number}} Unit
 */

/** @type {Record<string, Unit>} */
const { RATE, WAIT, SHARE, BITS, PACKETS } = {
  RATE: { format: (value) => si(value, "/s"), least: 10 },
  WAIT: { format: wait, least: 0.1 },
  SHARE: { format: (value) => percent(value, 1), least: 0.05 },
  BITS: { format: (value) => si(value, "bit/s"), least: 1e6 },
  PACKETS: { format: (value) => si(value, "pps"), least: 1000 },
};

/** @param {Record<string, number>} rates */
export function total(rates) {
  return Object.values(rates).reduce((sum, rate) => sum + rate, 0);
}

/** @param {View} view */
export function drawClients({ status: { traffic }, history }) {
  /** @type {number[]} */
  const ages = [...(history.age_s ?? []), 0];
  const span = Math.max(120, ages[0]);
  /** @param {string} label @param {number | null} value @param {number[] | undefined} past @param {Unit} unit */
  const figure = (label, value, past, { format, least }, colour = "", note = "") => {
    const values = [...(past ?? ages.slice(1).fill(0)), value ?? 0];
    const peak = Math.max(...values);
    return html("div", "figure", html("span", "faint", label),
      html("strong", colour, value === null ? "–" : format(value), html("small", "", note)),
      graph(ages, values, span, Math.max(peak, least), colour),
      html("small", "", `peak ${format(peak)} in ${Math.round(span / 60)} min`));
  };

  fill("services", ...Object.entries(traffic.services).map(([name, got]) => {
    const past = history.services[name] ?? {};
    const all = got.answered + got.refused + got.failed;
    /** @param {number} part */
    const share = (part) => all > 0 ? percent(part / all, 1) : "";
    /** @param {number} part */
    const alarm = (part) => part > 0.01 * all ? "bad" : "";
    return html("div", "figures",
      figure(`${name}: answered`, got.answered, past.answered, RATE, "", share(got.answered)),
      figure(`${name}: refused`, got.refused, past.refused, RATE, alarm(got.refused), share(got.refused)),
      figure(`${name}: failed`, got.failed, past.failed, RATE, alarm(got.failed), share(got.failed)),
      figure(`${name}: wait at p99`, got.wait_p99_s, past.wait_p99_s, WAIT, got.wait_p99_s > 2 ? "bad" : "",
        got.wait_p50_s === null ? "" : `median ${wait(got.wait_p50_s)}`));
  }));
  fill("mesh-figures",
    figure("New connections refused", traffic.refused_connections_per_s, history.refused_connections_per_s, RATE,
      traffic.refused_connections_per_s >= 1 ? "bad" : ""),
    figure("Delayed by full links (estimate)", traffic.late_share, history.late_share, SHARE,
      traffic.late_share > 0.01 ? "bad" : ""),
    figure("Offered to sites", traffic.offered_bits_per_s, history.offered_bits_per_s, BITS),
    figure("Flood stopped at sites", total(traffic.flood.vectors), history.flood_packets_per_s, PACKETS,
      traffic.flood.attack ? "warn" : ""),
    figure("Bots at gateways", total(traffic.bots.vectors), history.bots_per_s, RATE, traffic.bots.attack ? "warn" : ""));
}
