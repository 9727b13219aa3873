seawall_library(attacks node rules steering store)
