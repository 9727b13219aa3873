# Telling clients apart without a token or a subject

## Clients without a credential

**Problem.** Two anonymous clients sent equal requests under one key, and the second read the first one's answer (`only_by_its_address`).

| Compare the address | Result |
| --- | --- |
| Never | [The earlier choice](who-gets-a-stored-answer.md). It leaks |
| Always | A merchant's retry from another host or NAT address never gets its answer |
| Unless some header is not known to be harmless | One unknown header, or a consent cookie, brings the leak back |
| Unless the key looks random | An example's UUID looks random too. An operator may still name the key in `credential_headers` |
| Unless there is a certificate, an account or a known credential | Chosen. A hole in the list only withholds an answer |

The address is appended to the digest of the headers, which costs no second hash. A request with a credential has the digest that it always had, so its stored answers outlive an upgrade.
Where only a setting makes a client known, a first try that was bound to its address is accepted too, so gateways may reload in any order.

**Cost.** An anonymous client whose address changes gets 409. So does any repeat of an anonymous request that 0.2.0 or 0.3.0 answered, since they recorded no address.
Clients that share an address, or a public token, and send equal requests still look like one.

## Certificates

**Problem.** The account was the subject, which SPIFFE leaves empty or makes the same for all. The second client's `order-1001` got 409 (`only_by_a_uri`).

The two mistakes are not equal. An account that is too wide refuses a payment, and one that is too narrow runs a retry twice. So an account takes few names:

| Option | Result |
| --- | --- |
| The public key, or the whole certificate | A retry after a renewal runs twice |
| The subject and all alternative names | The same whenever a renewal adds a host name |
| The subject and any SPIFFE ID, and with neither, the names of one kind as one account | Built first. A model tester renewed `DNS:b` as `DNS:a,DNS:b`, and the retry ran again |
| The same, with an account for each of those names, and a lookup under names of later kinds | Chosen. A retry runs again only if a renewal keeps none of them, which looks like another client (`wholly_renamed`). Certificates with one such name in common share their keys, as do equal subjects that differ in other names, and certificates without a name. They cannot read each other's answers |

**Stored keys.** Claiming each key under the old account too, as for a `former_` line, would keep the clash. So the old account is only looked up, beside the claim, and claimed as well if the key is in use there.
Claiming it there alone was dropped on paper: if the key is freed between the lookup and that claim, two retries can each win under another account.
The lookup costs these clients a message to each voter, but no write and no further round trip.

**Tried across the upgrade.** Keys that 0.3.0 stored for such a certificate were replayed, or stayed lost, and none ran again.

**Tests.** test_whose_key.py and `only_by_its_address`.
