seawall_tests(rollout_tests rollout)
seawall_model_test(lease 300)
