seawall_tests(ledger_tests ledger admission)
seawall_model_test(claim 300)
seawall_model_test(repeat 300)
seawall_model_test(supersede 300)
