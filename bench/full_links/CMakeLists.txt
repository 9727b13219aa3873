add_executable(bench-full-links main.cpp)
target_link_libraries(bench-full-links PRIVATE flows)
