# An equal request under another certificate

**Problem.** A retry under a certificate with new names and a new key pair ran twice. [No node can tell it](double-charges-without-a-fix.md) from a second merchant's first payment with an equal key, URL and body.
That proof shows only that one of the two must suffer. We had chosen the second charge.

| Option | Result |
| --- | --- |
| Refuse if the key looks like a random UUID | What 0.5.0 did. Two fixes had already moved that line, and `order-1` still ran twice |
| Always refuse | Merchants who number their orders, and whose bodies say nothing else, would have no remedy |
| Refuse by default, with `stable_certificate_names` to allow it | Chosen. A refusal can be mended, and a second charge cannot. Tokens are treated the same way |
| Also run it if the `account_header` differs | Not built. A footprint's 33 bytes are full, and 0.5.0's gateways read the same records |

The refusal is `key_in_use`, which says only that the key is taken. `key_answer_withheld` says that the request ran, and a second merchant might ship its goods on that. It remains for an equal key pair.

**Cost.** No further message, since the footprint was read already. Two certificates cannot send equal requests under one key within a retention, so one merchant can block another's guessable key with a guessed body.
During an upgrade, a gateway of 0.5.0 still runs such a retry.
