seawall_library(cli controller gateway site CLI11::CLI11)
add_executable(seawall main.cpp)
target_link_libraries(seawall PRIVATE cli)
