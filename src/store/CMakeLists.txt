seawall_library(store node)
