add_executable(bench-flows main.cpp)
target_link_libraries(bench-flows PRIVATE filter flows test_support)
add_executable(bench-directory directory.cpp)
target_link_libraries(bench-directory PRIVATE flows)
