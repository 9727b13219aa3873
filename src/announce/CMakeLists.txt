seawall_library(announce config)
