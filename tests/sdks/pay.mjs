// Makes payments with an unmodified SDK, one after another, and prints how each ended as JSON.
// Usage: node pay.mjs stripe|paypal PORT PAYMENT...     It speaks only to 127.0.0.1:PORT.
import https from "node:https";
import net from "node:net";
import process from "node:process";

const [maker, port, ...payments] = process.argv.slice(2);
const host = "127.0.0.1";
const timeout = 2000;
const retries = 6;

// Each of these logs in, and gives a function that makes one payment, with its name as its key.
async function stripe(token) {
  const { default: Stripe } = await import("stripe");
  const client = new Stripe(token, { host, port, protocol: "http", timeout, maxNetworkRetries: retries });
  return async (name) =>
    (await client.paymentIntents.create({ amount: 500, currency: "eur" }, { idempotencyKey: name })).id;
}

async function paypal(token) {
  const { Client, PaymentsController } = await import("@paypal/paypal-server-sdk");
  // This SDK has no setting for its host, so it gets an agent that dials the mock whatever the name.
  const httpsAgent = new https.Agent();
  httpsAgent.createConnection = () => net.connect(port, host);
  const retryConfig = {
    maxNumberOfRetries: retries,
    maximumRetryWaitTime: 60,
    retryInterval: 1,
    backoffFactor: 1,
    httpMethodsToRetry: ["POST"],
  };
  const controller = new PaymentsController(
    new Client({
      clientCredentialsAuthCredentials: { oAuthClientId: "shop", oAuthClientSecret: token },
      httpClientOptions: { timeout, httpsAgent, retryConfig },
      unstable_httpClientOptions: { proxy: false },
    }),
  );
  return async (name) =>
    (await controller.captureAuthorizedPayment({ authorizationId: "A1", paypalRequestId: name })).result.id;
}

const logIn = { stripe, paypal }[maker];
const firstLogin = await logIn("first");
const secondLogin = await logIn("second");

// What a merchant adds to the SDK's own retries: a new token after a 401, and patience until a
// dead origin is known to be dead.
async function settle(name, pay) {
  try {
    return { id: await pay(name) };
  } catch (error) {
    const code = error.code ?? error.result?.name;
    if (error.statusCode === 401 && pay === firstLogin) return settle(name, secondLogin);
    if (code === "key_running" && name === "origin-dies") return settle(name, pay);
    return { kind: error.constructor.name, code, message: error.result?.message ?? error.message };
  }
}

const results = {};
for (const name of payments) results[name] = await settle(name, firstLogin);
process.stdout.write(JSON.stringify(results), () => process.exit());
