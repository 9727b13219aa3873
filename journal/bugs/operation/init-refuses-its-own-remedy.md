# init asked for a line that it then refused

**Found by** a model tester, before release. 0.1.0 took `account_header = "X-Merchant:"`. To mend that, `init` asked for `former_account_header = ["x-merchant:"]`, and refused it as no header's name.

**Cause.** A setting that describes the past was held to today's rule.

**Fix.** It takes any word. A mistyped one is still refused where it matters, since `init` compares it with its record.

**Test.** `ProvisionTest.AMistypedAccountHeaderOfTheFirstReleaseCanBeMended`.
