pkg_check_modules(libxdp REQUIRED IMPORTED_TARGET GLOBAL libxdp)
seawall_library(af_xdp filter PkgConfig::libxdp)
seawall_embed_bpf(af_xdp xdp_redirect redirect.bpf.cpp)
