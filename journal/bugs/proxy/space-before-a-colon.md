# A space before a colon in a response lost a receipt

**Found by** two model testers. PHP's `header("X-Receipt : 7")` turned a charged payment into 502, and its retry into `key_outcome_lost`. A third saw the same with a control byte in a value.

**Cause.** The tidying of responses lacked both cases, although RFC 9112 tells a proxy to remove that space.

**Fix.** The space goes before the framing headers are looked for, so two lengths that disagree still fail. A control byte in a value becomes a space.

**Cost.** One more pass over a response's head.

**Test.** `ASpaceBeforeAColonAndAControlByteAreTidied`.
