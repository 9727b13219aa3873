add_executable(experiment-sequence-tag main.cpp)
target_link_libraries(experiment-sequence-tag PRIVATE flows)
