seawall_tests(gateway_tests gateway proxy_support)
add_dependencies(gateway_tests test-shard)
