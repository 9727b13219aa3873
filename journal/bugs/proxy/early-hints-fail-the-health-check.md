# An application that sends early hints was taken for sick

**Found by** a model tester. The health path answered 103 and then 200. The application was taken out, and every new connection was refused.

**Cause.** The check judged the first head that came.

**Fix.** It reads past interim answers, within its usual 3 s.

**Test.** `Certificates.AHealthCheckWaitsForTheAnswerBehindEarlyHints`.
