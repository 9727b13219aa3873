find_package(prometheus-cpp REQUIRED)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
seawall_library(node ipc mesh http prometheus-cpp::core PkgConfig::systemd)
target_compile_definitions(node PRIVATE SEAWALL_VERSION="${PROJECT_VERSION}")
