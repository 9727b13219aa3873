pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
seawall_library(ledger node PkgConfig::rocksdb PkgConfig::xxhash PkgConfig::zstd PkgConfig::sodium absl::inlined_vector absl::flat_hash_map absl::strings)
