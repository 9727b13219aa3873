add_executable(bench-mesh main.cpp)
target_link_libraries(bench-mesh PRIVATE test_support)
