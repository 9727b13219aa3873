seawall_tests(cli_tests SYSTEM http)
add_dependencies(cli_tests seawall)
