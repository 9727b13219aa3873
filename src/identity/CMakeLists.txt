find_library(ipsec_mb IPSec_MB REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
seawall_library(identity config OpenSSL::SSL PkgConfig::sodium ${ipsec_mb})
