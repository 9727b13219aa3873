seawall_library(detour mesh)
