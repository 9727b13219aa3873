seawall_tests(model_tests SLOW model)
