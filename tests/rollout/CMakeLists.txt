seawall_tests(rollout_tests rollout)
