seawall_tests(model_tests model)
