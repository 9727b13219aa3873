add_executable(bench-control main.cpp directory.cpp)
target_link_libraries(bench-control PRIVATE flows test_support)
add_dependencies(bench-control seawall seawall-lab)
