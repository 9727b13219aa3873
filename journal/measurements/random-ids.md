# Ten million random ids pass the hiding

A false alarm costs a payment its response. **None of 10,000,000 ids and tokens was changed or withheld**, in a JSON body or in a header.
At 95% confidence, that puts the rate below 3 in ten million for this mix, and below 6 in a million for each kind.

```sh
$(find build -name proxy_tests -type f) --gtest_filter='*UsualIds*' --gtest_repeat=100
```

It took 66 s on one core. CI runs the first of the 100 rounds.

There were 500,000 of each of twenty kinds:

- UUIDs, GUIDs in capitals, `traceparent` values, fingerprints with colons, and hex of 24 and 64 digits;
- numbers that are plain, have dashes, or have dots;
- ULIDs, KSUIDs, Nano IDs, and ids such as `pi_` with 24 letters and digits;
- base64 that is short, long, URL-safe, escaped for a URL, or escaped for JSON;
- JWTs with signatures of 32 and 256 bytes.

Every character that may vary was drawn uniformly, even where real ids hold a time. Each body held one of each kind, and a quarter of the bodies came in parts of 1 to 500 bytes.
Each id was also searched as the value of `Request-Id` or in `Set-Cookie`. Four IPv4 and two IPv6 addresses were hidden, both private and public.

The test calls the gateway's maskers directly, with no network. It says nothing of [long random documents in base64](../bugs/hiding/random-id-is-taken-for-an-archive.md).
