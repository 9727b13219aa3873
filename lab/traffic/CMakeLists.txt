find_package(ZLIB REQUIRED)
seawall_library(lab_traffic lab_history scenario internet packet http ZLIB::ZLIB)
