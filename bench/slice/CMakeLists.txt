add_executable(bench-slice main.cpp puppet.cpp script.cpp)
target_link_libraries(bench-slice PRIVATE gateway test_support CLI11::CLI11)
