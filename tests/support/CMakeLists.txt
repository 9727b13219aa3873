seawall_library(test_support node GTest::gtest)
target_compile_definitions(test_support PRIVATE
  SEAWALL_SOURCE_DIR="${PROJECT_SOURCE_DIR}" SEAWALL_BINARY_DIR="${PROJECT_BINARY_DIR}")
