seawall_tests(site_tests announce)
