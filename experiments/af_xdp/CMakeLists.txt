pkg_check_modules(libxdp REQUIRED IMPORTED_TARGET GLOBAL libxdp)
seawall_library(af_xdp filter PkgConfig::libxdp)
seawall_embed_bpf(af_xdp xdp_redirect redirect.bpf.cpp)
# As in XDP, the core is inlined whole. Otherwise its small structs go through memory between the stages.
seawall_flags_to_inline_all(inline_all)
set_source_files_properties(batch_filter.cpp PROPERTIES COMPILE_OPTIONS "${inline_all}")
