add_executable(test-echo-shard main.cpp)
target_link_libraries(test-echo-shard PRIVATE ipc)
