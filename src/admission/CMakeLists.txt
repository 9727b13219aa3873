seawall_library(admission ipc node)
