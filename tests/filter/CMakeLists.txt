seawall_tests(filter_tests filter)
