seawall_tests(base_tests base)
