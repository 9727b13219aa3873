seawall_tests(store_tests store)
seawall_model_test(resume 900)
