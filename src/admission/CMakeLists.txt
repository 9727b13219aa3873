seawall_library(admission config)
