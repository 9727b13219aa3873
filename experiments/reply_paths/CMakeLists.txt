pkg_check_modules(libxdp REQUIRED IMPORTED_TARGET libxdp)
add_executable(experiment-reply-paths main.cpp)
target_link_libraries(experiment-reply-paths PRIVATE base packet PkgConfig::libxdp)
