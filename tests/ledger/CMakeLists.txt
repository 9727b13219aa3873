seawall_tests(ledger_tests ledger admission)
