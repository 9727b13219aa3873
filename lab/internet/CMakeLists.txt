seawall_library(internet base asmap scenario)
