seawall_tests(config_tests config)
