seawall_library(rules base)
