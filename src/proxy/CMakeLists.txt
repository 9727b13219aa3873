find_package(ZLIB REQUIRED)
seawall_library(proxy base ZLIB::ZLIB)
