# With quoted keys, a true export freed nothing

**Found by** a model tester. Clients sent keys in quotes, as the IETF draft has them, and the application exported them as sent. Once a payment had succeeded after a loss, every export was called too old.

**Cause.** [The search for later successes](copied-export-frees-charged-key.md) compared cells with the ledger's keys, which have no quotes.

**Fix.** It takes both spellings, and the ledger still says whether the row is that request.

**Left.** A key that is not UTF-8 dates no export, so one waits for another payment.

**Test.** `test_a_later_payment_dates_an_export_although_its_key_is_quoted`.
