seawall_library(internet base asmap packet scenario)
