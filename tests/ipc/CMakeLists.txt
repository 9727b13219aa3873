seawall_tests(ipc_tests ipc)
add_dependencies(ipc_tests test-echo-shard)
