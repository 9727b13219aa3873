seawall_tests(flows_tests flows)
