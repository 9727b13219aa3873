pkg_check_modules(libxdp REQUIRED IMPORTED_TARGET GLOBAL libxdp)
seawall_library(af_xdp filter PkgConfig::libxdp)
seawall_embed_bpf(af_xdp xdp_redirect redirect.bpf.cpp)
# As in XDP, the core is inlined whole. Otherwise its small structs go through memory between the stages.
set_source_files_properties(batch_filter.cpp PROPERTIES COMPILE_OPTIONS "-mllvm;-inline-threshold=5000")
