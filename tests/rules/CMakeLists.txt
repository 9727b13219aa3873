seawall_tests(rules_tests rules)
