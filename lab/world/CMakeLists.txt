pkg_check_modules(libbpf REQUIRED IMPORTED_TARGET libbpf)
seawall_library(lab_world base packet scenario internet lab_history lab_traffic lab_report PkgConfig::libbpf)
seawall_embed(lab_world preload_library ${PROJECT_BINARY_DIR}/lab/preload/liblab_preload.so)
