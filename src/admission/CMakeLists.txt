seawall_library(admission node)
