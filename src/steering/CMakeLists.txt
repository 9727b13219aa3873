seawall_library(steering announce asmap node store)

# No fuzzer reaches the planner, and its threads would fight over the coverage counters.
file(GLOB planner_sources planner/*.cpp)
set_source_files_properties(${planner_sources} PROPERTIES COMPILE_OPTIONS -fno-sanitize=fuzzer-no-link)
