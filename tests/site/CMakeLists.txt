seawall_tests(site_tests site)
