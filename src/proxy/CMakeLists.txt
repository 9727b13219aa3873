find_package(ZLIB REQUIRED)
pkg_check_modules(brotli REQUIRED IMPORTED_TARGET libbrotlidec)
seawall_library(proxy base detour ZLIB::ZLIB PkgConfig::brotli PkgConfig::zstd)
