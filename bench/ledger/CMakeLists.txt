add_executable(bench-ledger main.cpp testbed.cpp upkeep.cpp)
target_link_libraries(bench-ledger PRIVATE ledger test_support CLI11::CLI11)
