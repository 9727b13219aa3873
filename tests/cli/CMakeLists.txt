seawall_tests(cli_tests SYSTEM cli)
add_dependencies(cli_tests seawall)
