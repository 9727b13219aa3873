seawall_library(ipc base)
