# A placeholder for a token took a response to a stranger

**Found by** a model tester. With `account_header = "Authorization"`, a client at another address that also sent `Bearer null` was replayed the first one's receipt. Without the setting, `Basic` of `null:null`, `Bearer ""` and a bare `JWT` did the same.

**Cause.** Any account that was not empty freed a response from its address. And `holds_token` compared only a value's last word with ten others.

**Fix.** One test serves tokens and accounts: the value must have a word of the client's own. The scheme, punctuation, parameters' names and unfilled templates are taken off by their form, and `Basic` is decoded. A word counts unless it is made up of words that name a credential or its absence.

| Not taken | Why |
| --- | --- |
| Bind every response without a certificate to its address | The only complete rule, since a constant that strangers share looks just like one client's token at a second address. But a merchant's retry from another host would never get its receipt |
| Demand a length or digits | Short keys and account names, such as our own tests' `merchant`, would lose their replays. `${ACCESS_TOKEN}` is long |
| Take any lone word in `Authorization` for a scheme | APIs put bare keys there |

**Left.** A constant of an application's own, such as `Bearer demo`, is a token that its senders share.

**Cost.** A client whose real token consists of such words gets 409 from another address, and shares a `per account` limit with those that have none.

**Tests.** `KeyPolicies.APlaceholder*` and `ATokenOrAnAccountDoes`.
