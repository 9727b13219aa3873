seawall_tests(store_tests store)
