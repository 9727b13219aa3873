# A keyed event stream that was withheld midway fell silent

**Found by** a model tester. For 90 seconds the client got neither an event nor a cut.

**Cause.** `Relay::withhold` read the rest for the ledger before it cut the client.

**Fix.** It resets the client first, once that has taken what was sent, and reads on as for one that has left.

**Test.** `AKeyedStreamThatIsWithheldMidwayIsCutWhileItGoesOn`.
