find_package(CURL REQUIRED)
seawall_library(http identity CURL::libcurl)
