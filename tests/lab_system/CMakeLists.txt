seawall_tests(lab_system_tests SYSTEM base)
