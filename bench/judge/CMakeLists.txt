add_executable(bench-judge main.cpp)
target_link_libraries(bench-judge PRIVATE lab_checks CLI11::CLI11)
