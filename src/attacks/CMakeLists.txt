seawall_library(attacks node steering store)
