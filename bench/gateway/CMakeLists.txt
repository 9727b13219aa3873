add_executable(bench-gateway load.cpp main.cpp testbed.cpp)
target_link_libraries(bench-gateway PRIVATE proxy_support CLI11::CLI11)
