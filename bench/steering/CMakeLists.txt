add_executable(bench-steering main.cpp)
target_link_libraries(bench-steering PRIVATE model test_support CLI11::CLI11)
