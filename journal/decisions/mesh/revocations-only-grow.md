# Revocations at a node whose files lack them

**Problem.** Each node believed whichever file it had last read. A restored `profiles` folder made a stolen certificate valid again, and a gateway that missed a reload served a revoked merchant while status said "calm".

| Option | Result |
| --- | --- |
| Show the difference in status | It stops nobody |
| Refuse a reload that loses a serial | A restart or a new disk takes the same file |
| Stop serving at a node that lacks a revocation | One missed reload would take out a gateway, and the first reload of a change all the others |
| Keep them in the store | Gateways must go on without a controller, and a store can be restored too |
| Remember them, and tell each other | Chosen |

## The mesh's own certificates

Each node keeps every serial that it has read in its state. Controllers also hear the lists of gateways and other controllers, which count against users.

They do not count against nodes. With `init --renew a --renew b`, the first reload would cut `b` off everywhere before it had its new certificate, and a removed gateway would lose its notice.
The exception is a serial that a controller once read and its list has since lost, which is never part of a change in progress. A gateway's word is not taken for that, since a stolen one could then cut sites from controllers.

What is heard is not stored, and goes when its teller leaves `mesh.toml`, so that a stolen node can do no lasting harm.

## Clients' certificates

Gateways announce a digest of each service's lists, and fetch those that they lack, so a long list crosses only when files differ. They put the lists, and never an authority, in front of their own `client_ca`.

These do not grow for ever. A hold may be lifted and a wrong list withdrawn, so a list counts for as long as some gateway's file has it, or had it when that gateway was last heard.

**Left.** A node that has lost its memory admits a certificate until it hears one that knows better. A node that missed a reload admits a replaced node's certificate. A gateway that missed one still trusts an authority that the others have dropped.

**Cost.** One small message when a session opens, and an idle thread in each gateway. Nothing changes on the request path. Nodes of 0.5.0 ignore both topics.
