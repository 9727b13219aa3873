// Headless Chromium with one page open, driven over its DevTools pipe.

import { spawn } from "node:child_process";
import process from "node:process";

export async function openPage(url, profile) {
  const browser = spawn("chromium", ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server",
    "--disable-background-networking", "--disable-component-update", "--disable-sync", "--remote-debugging-pipe",
    "--window-size=1500,1000", "--hide-scrollbars", `--user-data-dir=${profile}`, ...(process.getuid() === 0 ? ["--no-sandbox"] : [])],
  { stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"] });
  const waiting = [];
  let unread = "";
  browser.stdio[4].setEncoding("utf8").on("data", (text) => {
    const messages = (unread + text).split("\0");
    unread = messages.pop();
    for (const message of messages.map((json) => JSON.parse(json))) waiting[message.id]?.(message.result);
  });
  const call = (method, params, sessionId) => new Promise((resolve) => {
    browser.stdio[3].write(`${JSON.stringify({ id: waiting.push(resolve) - 1, method, params, sessionId })}\0`);
  });
  const { targetId } = await call("Target.createTarget", { url });
  const { sessionId } = await call("Target.attachToTarget", { targetId, flatten: true });
  return {
    evaluate: async (expression) =>
      (await call("Runtime.evaluate", { expression, returnByValue: true, awaitPromise: true }, sessionId))?.result.value,
    screenshot: async () => (await call("Page.captureScreenshot", { captureBeyondViewport: true }, sessionId)).data,
    close: () => new Promise((resolve) => {
      browser.on("exit", resolve);
      call("Browser.close");
    }),
  };
}
