add_executable(bench-site main.cpp clients.cpp echo_gateway.cpp)
target_link_libraries(bench-site PRIVATE site test_support)
