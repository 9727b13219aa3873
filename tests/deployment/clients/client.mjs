// Usage: client.mjs URL CA SECONDS. Pays ten times a second with no retries, and prints the connections used.
import assert from "node:assert";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import https from "node:https";
import process from "node:process";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const [url, ca, seconds] = process.argv.slice(2);
const agent = new https.Agent({ keepAlive: true, ca: readFileSync(ca) });
let connections = 0;
for (const end = Date.now() + 1000 * Number(seconds); Date.now() < end; await sleep(100)) {
  const key = randomUUID();
  const request = https.request(`${url}pay`, { agent, method: "POST", headers: { "Idempotency-Key": key } }).end("{}");
  const [answer] = await once(request, "response");
  assert.deepStrictEqual([answer.statusCode, await text(answer)], [200, `paid ${key}\n`]);
  if (!request.reusedSocket) connections += 1;
}
console.log(connections);
agent.destroy();
