seawall_tests(asmap_tests asmap)
