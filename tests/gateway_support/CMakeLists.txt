add_executable(test-shard main.cpp)
target_link_libraries(test-shard PRIVATE gateway)
