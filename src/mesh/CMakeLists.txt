seawall_library(mesh identity absl::strings)
