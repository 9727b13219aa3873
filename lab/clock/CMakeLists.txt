add_library(lab_clock MODULE shifted_clock.cpp)
target_compile_options(lab_clock PRIVATE -fno-sanitize=all)
target_link_options(lab_clock PRIVATE -fno-sanitize=all)
