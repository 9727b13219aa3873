add_executable(bench-hiding main.cpp)
target_link_libraries(bench-hiding PRIVATE proxy_support)
