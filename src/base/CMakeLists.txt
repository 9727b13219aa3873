seawall_library(base Boost::headers fmt::fmt spdlog::spdlog Threads::Threads OpenSSL::SSL absl::strings
                absl::flat_hash_map absl::flat_hash_set absl::btree nlohmann_json::nlohmann_json)
target_compile_definitions(base PUBLIC BOOST_ASIO_SEPARATE_COMPILATION BOOST_BEAST_SEPARATE_COMPILATION)
