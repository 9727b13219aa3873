add_library(lab_preload MODULE dials.cpp shifted_clock.cpp slow_disk.cpp)
target_compile_options(lab_preload PRIVATE -fno-sanitize=all)
target_link_options(lab_preload PRIVATE -fno-sanitize=all)
