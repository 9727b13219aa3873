seawall_tests(filter_tests filter af_xdp)
