# `repeat_lost` sent one application's lost payments to another

**Found by** a model tester. A name moved to a new service with `repeat_lost`, and payments that the old application had charged ran at the new one. Another tester saw `ledger show` say that repeats get 409 where they are run.

**Cause.** The present service's setting applied in every scope, and a claim recorded only its origin. The command had one fixed sentence for each state.

**Fix.** A claim under another service's name records a digest of its origin and its own service. So a repeat joins only attempts that its own service made. A `former_name` counts as the service's own unless another service still has that name. `show` says when a retry is sent again, and where.

**Cost.** The second row of such a request in `ledger lost` shows no origin.

**Tests.** `test_repeat_lost_repeats_only_what_its_own_service_ran`.
