seawall_library(steering announce asmap node store)
