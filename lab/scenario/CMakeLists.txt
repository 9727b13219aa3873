seawall_library(scenario config)
