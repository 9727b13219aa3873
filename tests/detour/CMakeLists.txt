seawall_tests(detour_tests detour)
seawall_model_test(detour 300)
