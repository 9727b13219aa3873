file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(seawall-lab ${sources})
target_link_libraries(seawall-lab PRIVATE base CLI11::CLI11)
target_include_directories(seawall-lab PRIVATE ${PROJECT_SOURCE_DIR})
