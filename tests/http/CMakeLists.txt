seawall_tests(http_tests node)
