add_executable(bench-announce main.cpp)
target_link_libraries(bench-announce PRIVATE announce test_support)
add_dependencies(bench-announce seawall)
