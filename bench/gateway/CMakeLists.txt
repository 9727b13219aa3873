file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(bench-gateway ${sources})
target_link_libraries(bench-gateway PRIVATE proxy_support lab_traffic CLI11::CLI11)
