seawall_tests(announce_tests SYSTEM announce)
add_dependencies(announce_tests seawall)
