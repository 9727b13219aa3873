seawall_library(flows config packet node)
