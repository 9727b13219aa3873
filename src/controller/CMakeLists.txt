seawall_library(controller flows node store)
