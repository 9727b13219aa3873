add_executable(bench-admission main.cpp)
target_link_libraries(bench-admission PRIVATE gateway)
