seawall_library(controller node store)
