seawall_library(config base PkgConfig::tomlplusplus)
