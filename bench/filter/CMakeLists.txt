seawall_library(filter_bench filter af_xdp)
seawall_embed_bpf(filter_bench xdp_rivals rivals.bpf.cpp)
add_executable(bench-filter main.cpp)
target_link_libraries(bench-filter PRIVATE filter_bench)
