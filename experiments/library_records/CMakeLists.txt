add_executable(experiment-library-records main.cpp)
target_link_libraries(experiment-library-records PRIVATE proxy_support lab_traffic)
