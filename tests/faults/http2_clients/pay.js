// node pay.js ORIGIN: four payers share a session, which is replaced when the server says GOAWAY.
/* eslint-env node */
const http2 = require("http2");

let session = null;
let payments = 0;

function pay(key) {
  if (!session || session.closed) session = http2.connect(process.argv[2]);
  return new Promise((resolve) => {
    const stream = session.request({ ":method": "POST", ":path": "/pay?delay=0.03", "idempotency-key": key });
    let status = 0;
    stream.on("response", (headers) => (status = headers[":status"]));
    stream.on("error", (error) => resolve(error.code)).on("end", () => resolve(status));
    stream.resume().end("amount=500");
  });
}

async function keepPaying() {
  for (;;) {
    const key = `node-${payments++}`;
    console.log(`paid ${key} ${await pay(key)}`);
    await new Promise((resolve) => setTimeout(resolve, 200));
  }
}

for (let payer = 0; payer < 4; payer++) keepPaying();
