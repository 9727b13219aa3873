find_package(Boost 1.81 REQUIRED COMPONENTS iostreams)
seawall_library(asmap base Boost::iostreams)
