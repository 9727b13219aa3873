pkg_check_modules(mnl REQUIRED IMPORTED_TARGET GLOBAL libmnl)
seawall_library(netlink base PkgConfig::mnl)
