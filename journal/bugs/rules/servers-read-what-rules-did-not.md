# Real servers read a dropped path or credential where rules saw another

**Found by** a model tester, with six servers. The last two rows come from looking for the same mistake.

| The request had | Who read it otherwise | Fix |
| --- | --- | --- |
| `SCRIPT_NAME: /x` and `/x/v1/tokens` | gunicorn | It is removed, like `Path-Info` and `Remote-User` |
| `/v1/tokens%0A` | Starlette, whose patterns end in `$` | A path with a control character counts like one with `..` |
| A last byte of 0xA0 or 0x85 in the path | gevent, eventlet, Werkzeug | The path without it is a further reading |
| `Authorization` as a trailer | uvicorn | 400 for a key, account or credential there. Rules see the other trailers of a whole body |
| `X.API.Key` | PHP | All punctuation is folded |
| 0xA0 behind a token | waitress, gevent | Each word of a credential is an account |
| `Bearer ;stolen;`, `Token token="stolen"` | Lenient middleware | The same. The first form came from the new differential test |
| `X-HTTP-Method-Override` | Many frameworks | It is a further reading of the method |

**Cause.** Rules judged one reading, and servers have several. [The decision](../../decisions/proxy/one-reading.md) says when we refuse and when we judge them all.

**A wrong start.** The control characters were first refused in `normal_path`. That also parses stored rules, which would then have failed to load.

**Left.** A `header` rule does not see the trailers of a body over 256 KiB, which is judged before they come.

**Tests.** test_readings.py, test_trailing_credentials.py, `PathReadings.*` and `WhatOnlyAProxyMaySay`.
