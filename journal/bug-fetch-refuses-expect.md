# An application that passes its fields to fetch() fails every request

Open. Found by a model tester. Node's `fetch()` throws on `Expect`, so a front that hands it all of a request's fields answers 500 to
every request that has the gateway's. Its server has said 100 by then, and the 500 is like any other, so the gateway can neither tell nor
send the request again. Release 0.2.0 sent no such field. `expect_continue = false` avoids it.
`test_an_application_that_passes_its_fields_to_fetch_works` is expected to fail.
