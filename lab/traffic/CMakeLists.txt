find_package(ZLIB REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
seawall_library(lab_traffic lab_history scenario internet packet http proxy ZLIB::ZLIB PkgConfig::sodium)
