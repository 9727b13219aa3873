add_executable(bench-lab-traffic main.cpp)
target_link_libraries(bench-lab-traffic PRIVATE lab_traffic)
