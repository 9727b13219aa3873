seawall_library(proxy_support proxy test_support)
add_executable(test-worker main.cpp)
target_link_libraries(test-worker PRIVATE proxy)
add_dependencies(proxy_support test-worker)
