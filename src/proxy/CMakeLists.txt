find_package(BZip2 REQUIRED)
find_package(LibLZMA REQUIRED)
find_package(CURL REQUIRED)
find_package(ZLIB REQUIRED)
pkg_check_modules(brotli REQUIRED IMPORTED_TARGET libbrotlidec)
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)
seawall_library(proxy base detour identity ipc netlink BZip2::BZip2 CURL::libcurl LibLZMA::LibLZMA ZLIB::ZLIB PkgConfig::brotli
                PkgConfig::nghttp2 PkgConfig::zstd)
