add_executable(bench-control main.cpp)
target_link_libraries(bench-control PRIVATE test_support)
add_dependencies(bench-control seawall seawall-lab)
