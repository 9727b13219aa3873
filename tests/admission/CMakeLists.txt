seawall_tests(admission_tests admission flows lab_traffic)
seawall_model_test(share 300)
