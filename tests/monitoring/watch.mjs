// The part of watch-an-attack that keeps the dashboard open while the lab plays. The times are its scenario's.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";
import { openPage } from "./browser.mjs";

const lab = (...words) => JSON.parse(execFileSync("seawall-lab", [...words, "--json"]));
const world = lab("show");
const zero = Date.now() / 1000 - world.time_s;
const now = () => Date.now() / 1000 - zero;
const page = await openPage(world.dashboard, `${process.argv[2]}/browser`);
const textOf = async (selector) => (await page.evaluate(`document.querySelector("${selector}")?.textContent`)) ?? "";

async function see(selector, pattern, deadline) {
  while (!pattern.test(await textOf(selector)) && now() < deadline) await sleep(200);
  assert.match(await textOf(selector), pattern);
  console.log(`${pattern} at ${now().toFixed(1)} s`);
}

async function photograph(name) {
  assert.doesNotMatch(await page.evaluate("document.body.innerHTML"), /NaN|undefined|Infinity|\[object/);
  if (process.env.SCREENSHOTS) writeFileSync(`${process.env.SCREENSHOTS}/${name}.png`, await page.screenshot(), "base64");
}

function near(value, expected, margin) {
  assert(Math.abs(value - expected) <= margin, `${value} is not within ${margin} of ${expected}`);
}

try {
  await see("#condition", /SYN flood/, 8 + 10);
  await see("#attacks", /going on 1\. SYN flood/, 8 + 10);
  const site = lab("ctl", "--", "status").sites[0].name;
  lab("ctl", "--", "drain", site, "--force");
  await see("#sources", /\.0\/24flood/, 22);
  await see("#drops", /unknown_flow/, 22);
  await photograph("flood");
  await see("#condition", /Bot attack/, 25 + 10);
  await see("#attacks", /going on 2\. Bot attack/, 25 + 10);
  await see("#sources", /\dbot/, 42);
  await photograph("bots");
  await see("#attacks", /ended 2\..*ended 1\./, 90);
  for (const [selector, pattern] of [["#sites", /drained/], ["#map", new RegExp(`${site}: `)], ["#decisions", / changed: drain/],
    ["#origins", /origin-0/], ["#controllers", / leads/]]) await see(selector, pattern, 90);

  const { attacks } = lab("ctl", "--", "attacks");
  console.log(`The lab's zero is ${zero}.`, JSON.stringify(attacks));
  assert.deepEqual(attacks.map((attack) => attack.title), ["Bot attack (request flood)", "SYN flood"]);
  const [bots, flood] = attacks;
  near(flood.start_unix_s - zero, 8, 2.5);
  near(flood.end_unix_s - zero, 22, 3);
  near(flood.peak.per_s, 10000, 2000);
  near(flood.vectors.stray_tcp / flood.vectors.syn, 0.05 / 0.95, 0.02);
  near(Object.values(flood.services)[0].answered, 60 * 14, 200);
  assert(flood.steering.some((step) => step.cause === "drain"));
  near(bots.start_unix_s - zero, 25 + 3, 4);
  near(bots.end_unix_s - zero, 42, 4);
  assert(Object.values(bots.services)[0].bot > Object.values(bots.services)[0].refused);
  for (const attack of attacks) assert(Object.keys(attack.sources).length > 0);

  // A page that is opened afterwards has the flood in its graph, and shows markup from the API as text.
  await page.evaluate("location.reload()");
  await see("#mesh-figures", /peak [\d.]+ kpps/, 120);
  await photograph("after");
  await page.evaluate(`{
    const fetchPlainly = fetch;
    window.fetch = async (...call) => new Response((await (await fetchPlainly(...call)).text())
      .replace(/"(${Object.keys(flood.services)[0]}|${site}|SYN flood|drain)"/g, '"<u>$1</u>"'));
  }`);
  for (const selector of ["#services", "#attacks", "#sites"]) await see(selector, /<u>/, 120);
  assert.equal(await page.evaluate('document.querySelectorAll("u").length'), 0);
} finally {
  await page.close();
}
