find_library(ipsec_mb IPSec_MB REQUIRED)
seawall_library(identity config OpenSSL::SSL ${ipsec_mb})
