// Follows the messages of grpc-web-text, whose frames are gRPC's in base64.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace seawall::proxy {

/// A message of gRPC or Connect begins with a byte of flags and four of length.
constexpr size_t kMessageHeaderBytes = 5;
std::uint64_t message_length(std::string_view header);

class Base64Frames {
 public:
  /// For each part of the body in turn. Whether a message ends with it.
  bool follow(std::string_view part);

 private:
  void take(std::string_view bytes);

  std::string group_;  // of up to four letters
  std::string header_;
  std::uint64_t unread_ = 0;  // of the present message
  bool is_base64_ = true;
};

}  // namespace seawall::proxy
