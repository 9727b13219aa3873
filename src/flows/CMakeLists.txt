seawall_library(flows config netlink packet node)
