# Throttling junk on a connection's ports

## The problem

A site passes any segment that has a known flow's addresses and ports, up to 20,000 a second. So one client could
[fill an origin's line](../../bugs/flows/one-connection-fills-the-origins-line.md) with old bytes, and a forger could
[use up a client's limits](../../bugs/filter/forged-segments-use-a-clients-allowance.md).

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| A window for every flow in the filter | The flow table would double, and every reply would write to it. A site that has just gained a flow knows no numbers. |
| The site judges by the replies that it sees | Replies may leave through another site, so an honest upload would look like junk. |
| Ban the source | Anyone can forge a merchant's address. |
| **The gateway asks for a throttle** | Chosen. A flow without junk never meets it, and an older site ignores the request. |

## How the numbers fit together

- The gateway forgives 4 KiB of junk a second, and a throttle passes 8. So the gateway keeps asking while the flood lasts,
  and the throttle lapses by itself afterwards.
- Progress earns allowance at both ends. A lossy connection repeats many bytes, but also advances, and one that is
  throttled by mistake can still double its rate in each round trip.
- Segments with wrong numbers have meters of their own, which progress does not refill. Otherwise a busy client would
  keep lifting its own protection.
- Where two connections claim the same ports, each gateway sees the other's segments as junk. The site then refuses.
- The filter's window is one word in a table of 4,096, so threads write it without a lock. A flow that loses its place
  gets it back at the gateway's next request.

## A wrong guess

At first only bytes that the gateway had acknowledged earned allowance, and a throttled flow paid for its new bytes too. A model
tester sent 8 MiB over a line that repeated every packet. The copies of one flight set off the throttle, which then dropped
the next flight, and the upload took 17 to 44 s in place of 1.5. Now new bytes pay for two copies at both ends, in order or
not, and pass a throttle free of charge within the window (`JunkMeter` and `Throttles` in `tests/flows/junk_test.cpp`).

## Cost

A connection takes 32 bytes more at its gateway. While no flow is throttled, a clean packet costs the filter one
comparison, and the forwarding thread one test for an empty table. Neither was timed. Debian's 6.1 loads the program.
