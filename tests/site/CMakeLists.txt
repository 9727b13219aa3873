seawall_tests(site_tests base)
