# A request that the application rejected with 417 ran twice

Found by a model tester, behind uWSGI, PHP and five other servers that do not say 100. The gateway took a 417 for a refusal of its
`Expect` field, however many requests that server had served with it, and sent the request again.

Now a 2xx to a request with the field and a body shows that the server bears it, and later 417s go to the client. Without a body, it shows that for requests without one
(`Pools.A417FromAServerThatHasBorneTheExpectationIsItsOwnAnswer`).

**Still open** before the first such answer, once for each worker and reload: the two kinds of 417 look the same, and passing both on
would fail payments at servers that do refuse the field. Holding back the first request's body for a moment would tell them apart at most servers; that is not built.
`test_a_first_payment_that_a_silent_application_rejects_with_417_runs_once` is expected to fail.
