seawall_library(lab_history base PkgConfig::zstd)
# libstdc++ 12's std::stable_sort calls a function that it has itself deprecated.
target_compile_options(lab_history PRIVATE -Wno-deprecated-declarations)
