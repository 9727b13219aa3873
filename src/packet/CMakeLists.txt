seawall_library(packet base)
