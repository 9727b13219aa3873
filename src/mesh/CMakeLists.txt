seawall_library(mesh identity ipc absl::strings)
