seawall_library(identity config OpenSSL::SSL)
