# Who gets a stored answer, and which answers are stored

**Superseded in part** by [saying that a request did not run](saying-not-run.md) and [telling clients apart](telling-clients-apart.md).

## The problem

The first release replayed an answer to any repeat with the same key, content and credentials. It took a header for a credential
if its name held one of seven words, such as `auth` or `token`. Real clients broke that at once. A platform sends one
`Authorization` with `Stripe-Account: A` and then `B`, and B read A's charge. So did a second signer in `Signature`.

It also stored every answer. One 429 was then replayed for an hour, a 401 used up the key for the refreshed token, and the
follow-up to a 307 got 422. The lab saw none of this, because its clients sent only headers that the gateway expected and its
application never declined.

We wrote the tests first and ran them on the old logic. Of 22 about keys, 19 failed; the other three guard what was already right. Through
the old gateway, stripe-node lost the payments that met a 429 or a 503. PayPal's SDK charged twice after a timeout and after a
dead origin, because nothing read its header.

## Who is the same client

| Option | Why not |
| --- | --- |
| More words | Every list of credentials has a hole, and each hole is a leak |
| Put the credentials into the key | A refreshed token makes a new key, so the payment runs twice |
| Pass the repeat to the application to authenticate | No ordinary application has a call for that |
| Compare the client's address too | A retry often leaves by another NAT address, and strangers share one |
| All headers equal, but for a list that is known to vary | Chosen. A hole in this list only withholds an answer |

The worker hashes the headers, so the main process gets 32 bytes whatever their size. Trailers reach the application and may
hold a signature, so they are hashed with the body.

The old 409 told a stranger that "a request with this key was carried out". A merchant who reads that ships the goods. Without
an account we know only that the key is taken, and `key_in_use` says no more.

## Which answers free the key

Storing only successes, as some providers do, is safe for an application that knows its own failures. We do not: a 502 or 504
from a proxy may follow a charge. So only statuses that mean "not processed" free a key, and 503 only with `Retry-After`. The key
is freed when the answer's head arrives, since the client may retry before it has read the body.

A release takes a moment to reach the voters. The follow-up to a 307 has another target, so in that moment it would get 422.
Calling every conflict with a live claim "running" would hide true mismatches. Instead the gateway asks the claim's owner, as it
already did before saying "running".

## Long bodies

A claim covers the first 256 KiB, and a digest of the rest is stored with the answer. When the answer was too long to keep, or came
before the body's end, nothing was stored, so a different body got 409 and not 422. Now the digest is always stored, with the number
of bytes that it covers. After an early answer the gateway reads on for up to a second, so it usually covers all.

A cut upload frees its key. Our first rule was "cut, and no whole answer". That fails once both directions flow: the gateway
half-closes, the application ends its answer with "truncated", and that would be replayed to the whole retry. What counts is whether the
cut came before the answer's end. We go by what the gateway has read from the client, not by what it has written: a failed
write does not prove how much arrived.

## Keys of the first release

Their hash of method, target and body is kept as it was, and the host has a hash of its own beside it. Adding the host to the old
hash would have given every honest repeat 422 after the upgrade, and from old gateways during it.

We wanted to replay old answers to repeats that have only the old credentials and harmless headers. But the record does not show
what else the first request had. If that was a shared token and a `Signature`, anyone with the token could leave the signature out. So old
answers are never replayed. For one retention after the upgrade, their repeats get 409.

## Freeing a stored error

An attempt's state only rises, which lets copies merge in any order. So the operator's "not run" is a new highest state that
counts as released. A true answer in place of a 504 is a second attempt, written before the first is set aside. Neither touches
any other attempt: a look-up ends at the first voter with an answer, which may be stale and show a running retry as open.

## The error's body

stripe-node takes a string in `error` for an OAuth error. Adding `error_description` would have given it a message but kept the wrong
class. So `error` is an object, and `name` and `message` stand at the top too, where PayPal's SDK reads them.

## In the lab

`quiet.toml` at 1:1000 with 8 sites for 40 s, with 2% of requests declined and 2% of keys borrowed by a stranger: promise 1 was kept in
21,579 cases, and every request was answered.
