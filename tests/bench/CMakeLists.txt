seawall_tests(bench_tests base)
