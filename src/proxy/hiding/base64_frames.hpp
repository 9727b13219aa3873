// Reads the frames of grpc-web-text, which are gRPC's in base64, and writes their masks back into the
// letters.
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
  /// The letters that tell whether a body is frames or an error page.
  static constexpr size_t kTellingLetters = 2;
  static bool begins_frame(std::string_view letters);

  /// Replaces the next part of the body by its bytes. False if it is no base64.
  bool decode(std::string& part);
  /// Replaces the next of those bytes, once they are masked, by the letters that can leave.
  void encode(std::string& part, bool is_last);
  [[nodiscard]] size_t held_bytes() const { return letters_.size(); }

 private:
  std::string letters_;  // that have not left
  std::string masked_;   // for the first of them
  size_t place_ = 0;     // of the next letter in its group
  std::uint32_t bits_ = 0;
};

}  // namespace seawall::proxy
