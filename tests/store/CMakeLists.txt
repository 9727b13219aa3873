seawall_tests(store_tests SLOW store)
seawall_model_test(resume 900)
