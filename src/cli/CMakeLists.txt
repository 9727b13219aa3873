pkg_check_modules(maxminddb REQUIRED IMPORTED_TARGET GLOBAL libmaxminddb)
seawall_library(cli controller gateway site CLI11::CLI11 PkgConfig::maxminddb)
add_executable(seawall main.cpp)
target_link_libraries(seawall PRIVATE cli)
