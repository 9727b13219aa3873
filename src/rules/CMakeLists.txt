seawall_library(rules base absl::inlined_vector absl::time protobuf::libprotobuf PkgConfig::zstd)
