add_executable(bench-ledger main.cpp power_cuts.cpp store.cpp testbed.cpp upkeep.cpp voters.cpp)
target_link_libraries(bench-ledger PRIVATE ledger test_support CLI11::CLI11)
