file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(seawall-lab ${sources})
target_link_libraries(seawall-lab PRIVATE lab_run CLI11::CLI11)
