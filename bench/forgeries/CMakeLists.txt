add_executable(bench-forgeries main.cpp ${PROJECT_SOURCE_DIR}/tests/flows/rig.cpp)
target_link_libraries(bench-forgeries PRIVATE flows test_support GTest::gtest)
