cmake_minimum_required(VERSION 3.25)
project(seawall VERSION 0.6.0 LANGUAGES C CXX)

include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

enable_testing()
seawall_add_folders(src lab tests bench experiments packaging)
